// The times of a request's way to the log. Those that other processes rely on are in control/timing.h.
#pragma once

#include "control/timing.h"

namespace fabric::timing {

// In the leader's queue.
// A lock waits no longer behind takes that wait for a node, since a cue could cut meanwhile.
inline constexpr Nanos kLockPatience = 100ms;
// An outdated request keeps its place for this and a round trip: three tries by its replica.
inline constexpr Nanos kPlaceHeld = 3 * kForwardRepeat;
// For a spare input that has just been left. Its take is settled in a third of this, unless a node is silent.
// It also ends the wait for a path that keeps going down.
inline constexpr Nanos kSparePatience = 1s;
// After the time has gone back: for the nodes' word on the takes that were under way, and their new places.
inline constexpr Nanos kOrderPatience = 1800ms;
// Between two looks at the requests that wait, so that those take a tenth of the leader's time at most.
inline constexpr Nanos kQueueRest = 5ms;
inline constexpr Nanos kQueueRestPerRoute = 20us;
// A big salvo's checks wait this long for the entry before it to be synced: a few times the usual.
inline constexpr Nanos kTimeToDepart = 4 * kDiskSync;
// In a flood, entries are written and sent this often. Each batch wakes a dozen threads of the three
// replicas, whatever its size.
inline constexpr Nanos kEntryGather = 1500us;

// At the replica that took the request.
// Between two looks at what it has yet to answer: half a frame.
inline constexpr Nanos kRequestRetry = 10ms;
// Added to kForwardRepeat, so that copies of a large request do not pile up on a link of 10 Mbit/s.
inline constexpr Nanos kRepeatPerByte = 800ns;

// For panels, tally and the event stream.
// A listener is woken this often with no news, to notice what brings none: a silent node or a new leader.
inline constexpr Nanos kNewsPatience = 100ms;
// It counts as one for this long after it last asked, which outlasts a read that waits for an election.
inline constexpr Nanos kListenerLife = 2s;
// Some mixers send only changes, so replicas repeat the lamps for one that has restarted or was cut off.
inline constexpr Nanos kLampsRepeat = 1s;
// However much a mixer says, a take seldom finds the disk busy with lamps. An operator cuts no faster.
inline constexpr Nanos kBetweenLampEntries = 100ms;

}  // namespace fabric::timing
