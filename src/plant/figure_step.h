// The step in which a running plant reports what it measures.
#pragma once

#include "base/time/instant.h"

namespace fabric {

// Less is within what each hop is allowed anyway, so a plant that is as its file says floods nothing.
// Figures are rounded up to it.
inline constexpr Nanos kFigureStep = 250us;

inline constexpr std::int64_t kRateStep = 100'000;  // bits a second

}  // namespace fabric
