#pragma once

#include "base/time/instant.h"

namespace fabric {

// Since 2017. No further leap second is expected before they are abolished in 2035.
inline constexpr Nanos kTaiMinusUtc = 37s;

}  // namespace fabric
