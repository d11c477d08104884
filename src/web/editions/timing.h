// The times of changes to the plant.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// Making an edition.
inline constexpr Nanos kTimeToBuild = 1s;  // a third of a request's life
inline constexpr Nanos kDraftLife = 10s;   // a rehearsal that nothing has followed by then was only that
// The answer waits no longer, since a replica that is leaving may never keep it.
inline constexpr Nanos kTimeToKeep = 2s;
// A sender that was switched off at once is acknowledged a little before its instant.
inline constexpr Nanos kSenderOffAtOnce = 500ms;

// Automatic link offsets.
inline constexpr Nanos kOffsetsLook = 1s;  // links' figures follow a change in about this long
inline constexpr Nanos kRiseAfter = 2s;    // so that one passing queue moves nothing
// 1% loss can take this long to show on a link that carries no media.
inline constexpr Nanos kFirstFallAfter = 15s;
// Each move disturbs the output, and a long offset costs no frames.
inline constexpr Nanos kFallAfter = 10min;

}  // namespace fabric::timing
