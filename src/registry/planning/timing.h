// The times by which salvos are planned and sent out.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// Naming the frame.
inline constexpr Nanos kStillOnTime = 4ms;         // a frame that is written this late
inline constexpr Nanos kNoticeableOverrun = 20ms;  // a frame
// A strain is held for up to 2 s, and says nothing of a cue that is further off.
inline constexpr Nanos kStrainLasts = 2s;

// Head starts.
inline constexpr Nanos kWorthAStart = 1ms;   // a smaller gain is not worth a message
inline constexpr Nanos kWorthAnOffer = 8ms;  // its backfill crosses the link twice, since the join asks again
inline constexpr Nanos kOfferGuard = 2ms;    // media that overtakes the word of it is dropped

// Hints and pushes.
// Five frames. A node that no follower's push reaches has reported its miss by then.
inline constexpr Nanos kCopiesGather = 100ms;
inline constexpr Nanos kHintDoubt = 2ms;  // the leader may know of flows that have just begun to play nearer

// Spare inputs.
inline constexpr Nanos kTimeToBindSpare = 60ms;   // for the entry to reach the spare's node
inline constexpr Nanos kTimeToJoinGroup = 100ms;  // for the network to begin sending a spare its stream

// Overbooked links.
// Nodes report a salvo's cuts at different moments, so an alarm needs two surveys, a few reports apart.
inline constexpr Nanos kOverbookingSurvey = 500ms;

}  // namespace fabric::timing
