// The times by which a replica weighs what processes report.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// How late each process is.
inline constexpr Nanos kMostLate = 1s;  // past this, a take is better missed than put off
// A margin is worked out no more often, since that sorts all its salvos.
inline constexpr Nanos kMarginLife = 50ms;
inline constexpr Nanos kLagLife = 3s;           // as far back as status looks
inline constexpr Nanos kHoldUpLife = 60s;       // they are sampled only by reports, so most pass unseen
inline constexpr Nanos kShortestHoldUp = 8ms;   // less may be the replica's work on a big salvo
inline constexpr Nanos kLongestHoldUp = 250ms;  // more is an outage
// A round trip that is over by less is left to the salvos' own margins.
inline constexpr Nanos kAnswering = 2ms;

// The margin that a salvo is given.
inline constexpr Nanos kMarginHalfLife = 40s;  // of a salvo's weight
inline constexpr Nanos kJustNow = 5s;  // salvos this recent raise it at once, since trouble may have begun
// Every take pays it, and longer ones are rare (journal/arming.md).
inline constexpr Nanos kMostForHoldUps = 40ms;
inline constexpr Nanos kFloodStep = 20ms;   // between workings-out
inline constexpr Nanos kFloodPrior = 20ms;  // until there are so many: a big salvo's planning and pushes
// A quarter of a frame: less than this is given up for simplicity or safety.
inline constexpr Nanos kWorthwhile = 5ms;

// Records.
inline constexpr Nanos kChronicleSurvey = 50ms;  // well within the time between two reports
// Holdings may be large, and are fetched again if they are wanted.
inline constexpr Nanos kHoldingsKept = 10s;

}  // namespace fabric::timing
