// The times by which a gateway works.
#pragma once

#include "base/time/rate.h"

namespace fabric::gateway {

// A picture is held this long through a gap. Then the source goes missing, so a freeze never passes for live.
inline constexpr Nanos kLongestHold = 1s;

// An input that has stopped for this long is made up with black or silence. It outlasts a host's usual
// stalls.
inline constexpr Nanos kFillAfter = 200ms;

// MPEG-TS may send one stream a second before another. A timestamp this far out is of another timeline.
inline constexpr Nanos kFarJump = 3s;

// Pictures that last this long are decoded one at a time. Held back for threads, they would be far behind
// their sound.
inline constexpr Nanos kSlowPicture = 100ms;

// Less than one lost frame of AAC, and more than encoders' timestamps wobble.
inline constexpr Nanos kSoundGap = 15ms;

// The slowest arrival is taken over this long, which spans several groups of pictures.
inline constexpr Nanos kArrivalWindow = 10s;

// Drift is steered out over this long, so 100 ppm costs 6 ms of the buffer.
inline constexpr Nanos kSteering = 60s;

// Delay beyond this, as after a stall, would take many minutes to steer out, so it is skipped.
inline constexpr Nanos kMostSurplus = 500ms;

// A peer that sends nothing for this long is dropped, so that it cannot keep a listener from others.
inline constexpr Nanos kIdlePeer = 10s;

// Media that is lost for good is told of for this long, so that someone who saw it can still ask why.
inline constexpr Nanos kLossIsTold = 10s;

// A step of timestamps under this is waited out, as a pause would be.
inline constexpr Nanos kLeastStep = 250ms;

// A backup differs in delay from its main, so a change of feed is itself a jump. One lost frame of sound is
// not worth that, and nor is a main that has only just come back.
inline constexpr Nanos kLeaveFeedAfter = 80ms;
inline constexpr Nanos kReturnToMainAfter = 10s;

// Between attempts to connect.
inline constexpr Nanos kRetry = 500ms;

}  // namespace fabric::gateway
