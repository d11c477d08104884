// The times by which `why` matches causes to effects.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// The moment that is asked about.
// An input's trouble is reported within this, and lasts for longer.
inline constexpr Nanos kInputReportLag = 400ms;
inline constexpr Nanos kHappenedBefore = 10min;  // a cause that lasts may have begun long before
inline constexpr Nanos kHappenedAfter = 5s;      // and some are noticed only after their effect

// Gateways and inputs.
inline constexpr Nanos kGatewayStaleAfter = 3s;  // as for any other status
// Past this, the sender must be mended.
inline constexpr std::chrono::milliseconds kLongestAdvisedBuffer = 2s;

}  // namespace fabric::timing
