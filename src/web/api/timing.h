// The times of the API.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// The event stream.
inline constexpr auto kEventsPeriod = 250ms;    // about as often as nodes report
inline constexpr auto kEventsPatience = 600ms;  // for a quorum, so that no second passes without a tick

// Saving the current routes.
inline constexpr Nanos kLookAtTakes = 2ms;        // while an earlier take of them has no answer
inline constexpr Nanos kLongestSaveHold = 300ms;  // of the requests behind it

// Drains and settings.
// A router drops its flows at once, so a fault that came before its drain must have had time to show.
inline constexpr Nanos kTimeToNotice = 700ms;
// A setting that was asked for at once is acknowledged a little before its instant.
inline constexpr Nanos kSettingAtOnce = 2s;

}  // namespace fabric::timing
