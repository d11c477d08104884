#pragma once

#include "control/salvo.h"

namespace fabric::registry {

// The same for two requests exactly when one is a resend of the other, even after the plant file is edited.
std::uint64_t content_digest(const Plant& plant, const SalvoRequest& request);

}  // namespace fabric::registry
