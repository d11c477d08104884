// The times of the roles, and of handing a node over to a new process.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// Playing.
inline constexpr Nanos kLongestPacketTime = 50ms;  // data has one a frame

// The old process.
// The successor's slewed clock cannot stray from this one by more than 2 us in that time.
inline constexpr Nanos kClockCopyPeriod = 4ms;
inline constexpr Nanos kBriefingPeriod = 100ms;  // so that what the successor rehearses with stays fresh
inline constexpr Nanos kLongestHandOver = 20s;   // then it gives up and plays on; well over kTimeToNarrow
inline constexpr Nanos kAnswerLook = 100us;      // neither process plays while an offer is open
inline constexpr Nanos kQuietEnough = 1500us;    // an offer is made, if it can be, with no work due this soon
// What jobs have copied is shown to the successor only at a poll, and it must have read all before an offer.
inline constexpr Nanos kPollBeforeOffer = 500us;
// Replicas write to this process until the successor's connections have replaced its own.
inline constexpr Nanos kLingering = 500ms;

// The new process.
inline constexpr Nanos kRehearsalLook = 1ms;  // the relay is shared memory, and wakes nobody
inline constexpr Nanos kReadyLook = 100us;    // an offer lasts only a few milliseconds
inline constexpr Nanos kPlayingLook = 250us;  // some of its packets still come by the relay
// The old process has died, if it has not closed the relay by then.
inline constexpr Nanos kLongestCopying = 30s;
// The old process's own wake-up stands for one that the node wanted less than this before it.
inline constexpr Nanos kSameWakeUp = 1ms;
// Besides the backlog time. It covers what neighbours restate, and the time for which a clock's stamps may go
// unconfirmed, so that the successor has itself watched over all that it will confirm.
inline constexpr Nanos kSuccessorTrial = 500ms;
// A clock's bound narrows for a few seconds, and audio from another clock may depend on that.
inline constexpr Nanos kTimeToNarrow = 8s;
inline constexpr Nanos kAsNarrow = 1us;  // a twentieth of a sample

}  // namespace fabric::timing
