// A replica's answers from its own copy of the record.
#pragma once

#include "control/salvo.h"
#include "registry/planning/context.h"

namespace fabric::registry {

using SharedResult = std::shared_ptr<const SalvoResult>;

SharedResult on_record(const Context& context, const std::string& id);
SharedResult with_levels(const Context& context,
                         const std::string& id);  // and what its pending takes will set
SharedResult answer_resend(const Context& context, const SalvoRequest& request);

SharedResult no_answer(std::string id);                        // it may yet act
SharedResult unavailable(std::string id, const char* reason);  // it never will
SharedResult read_too_early(std::string id);                   // nor will this, but it is worth reading again

}  // namespace fabric::registry
