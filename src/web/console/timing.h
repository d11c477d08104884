// The times of the console's endpoints.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// Status.
// Reading a status costs up to a fifth of this for each destination, and all the pages that wait share it.
inline constexpr Nanos kPausePerDestination = 1us;
inline constexpr Nanos kLongestStatusPause = 150ms;  // half a page's period

// Asking other processes. A page waits so long for one that is down.
inline constexpr auto kTimeToGiveCounts = 700ms;
inline constexpr auto kSharedFor = 400ms;  // so that many consoles cost the plant little more than one
inline constexpr auto kTimeToGlimpse = 500ms;
inline constexpr auto kTimeToInject = 1s;

}  // namespace fabric::timing
