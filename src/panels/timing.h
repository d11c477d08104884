// The times that panels and tally keep to.
#pragma once

#include "base/time/instant.h"

namespace fabric::panels {

using Time = std::chrono::steady_clock::time_point;

// A press that has named only some levels waits this long for more, besides its panel's measured pace.
// Companion's connects come up to 3 ms apart on a calm host, and a busy one may take a turn or two longer.
inline constexpr Nanos kGatherLevels = 15ms;

// One that has named them all waits at most this long for another destination, since every take pays it.
inline constexpr Nanos kGatherDestinations = 3ms;

// Connects that come further apart than this are a person's separate presses.
inline constexpr Nanos kSlowestPace = 150ms;

// A controller that never pauses still gets its takes: an older press takes in no further destination.
inline constexpr Nanos kLongestPress = 100ms;

// Nodes report a salvo's cuts one by one. Within this time they share a write to each panel.
inline constexpr Nanos kBetweenBulletins = 2ms;

// TSL has no acknowledgement, so every display is sent again about this often, as other senders do. On a
// large screen that would be a flood, so repeats keep this far apart.
inline constexpr Nanos kTallyRepeat = 1s;
inline constexpr Nanos kBetweenRepeats = 1ms;

// Each socket is looked at this often, so a press seems older than it is by this at most. That is a small
// part of a request's life.
inline constexpr Nanos kBetweenLooks = 100ms;

// After a failure to accept, such as for want of descriptors, trying again at once would only spin.
inline constexpr Nanos kAcceptPause = 100ms;

}  // namespace fabric::panels
