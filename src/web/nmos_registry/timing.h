// The times of the NMOS registry.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// Registrations.
inline constexpr Nanos kRegistrarRound = 100ms;  // of gossip and collection
inline constexpr Nanos kRegistrarDeaf = 1s;      // longer than an election
inline constexpr Nanos kOutboxPatience = 2s;     // a node gives a registry about 5 s before it tries the next
inline constexpr Nanos kOutboxRepeat = 250ms;    // a batch may be lost, as when the leader changes
inline constexpr Nanos kOutboxPoll = 10ms;       // while a registration awaits its answer
// A change that was lost, or that a former leader missed, waits this long.
inline constexpr Nanos kSenderWatchRest = 2s;

// Subscriptions.
inline constexpr auto kQuickGrain = 1s;        // a tenth of the time that the server allows for one
inline constexpr auto kUnusedLife = 30s;       // for the client that asked for one to connect
inline constexpr auto kSubscribersLook = 5ms;  // while a subscriber awaits a grain

// Takes of third parties' receivers.
inline constexpr Nanos kDispatchLook = 20ms;    // a frame
inline constexpr Nanos kLastAnswer = 1s;        // after its instant
inline constexpr Nanos kLeastPatience = 700ms;  // for a call that starts late, as after a change of leader
// Together they are shorter than an election and a successor's delivery of a newer take.
inline constexpr Nanos kHeardQuorum = 200ms;
inline constexpr Nanos kCallsAllowed = 100ms;
inline constexpr Nanos kLongestLeaderPause = 10min;  // after which a device has closed its connection
inline constexpr Nanos kLongestQuestion = 1s;  // so that a network that is down does not pile up connections

}  // namespace fabric::timing
