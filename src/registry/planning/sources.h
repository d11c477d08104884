// Why a take may not have a flow, whatever its destination.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Nothing unless it is known to be absent.
std::string absence(const Context& context, FlowId flow);

// Returns any refusal. `force` makes an absence a warning.
std::string check_source(const Context& context, FlowId flow, bool force, std::string& warning);

}  // namespace fabric::registry
