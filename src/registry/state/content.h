#pragma once

#include "control/salvo.h"

namespace fabric::registry {

// The same for two requests exactly when one is a resend of the other, even after the plant file is edited.
std::uint64_t content_digest(const Plant& plant, const SalvoRequest& request);

// Whether this digest was stored for the same request, by this release or an earlier one.
bool has_content(const Plant& plant, const SalvoRequest& request, std::uint64_t stored);

}  // namespace fabric::registry
