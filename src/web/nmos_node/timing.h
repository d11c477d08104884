// The times of a node's NMOS APIs.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// IS-05.
inline constexpr Nanos kActivationPatience = 3s;  // from the log's answer until this node shows the change
inline constexpr Nanos kActivationDoubt = 60s;    // one with no verdict may yet fire, so it keeps its spare
inline constexpr Nanos kToReachLeader = 300ms;    // what a second try needs of a request's life
inline constexpr Nanos kToEndLoan = 1s;   // to hear that another node has left a spare, with room to spare
inline constexpr Nanos kJoinTime = 60ms;  // for the entry to come back, and the stream to start
inline constexpr Nanos kBindAgain = 1s;   // a port or group that could not be had may have come free
inline constexpr Nanos kPairAhead = 3s;   // of a take, for its streams to have settled
inline constexpr Nanos kSettingsPatience = 1s;  // outlasts an election

// IS-04.
inline constexpr Nanos kNmosHeartbeat = 5s;        // the standard's default
inline constexpr Nanos kUsualLease = 12s;          // likewise
inline constexpr auto kRegistryPatience = 3s;      // so that another registry can be tried within the lease
inline constexpr Nanos kBackOff = 2s;              // once every registry has failed
inline constexpr Nanos kNodeStarting = 2s;         // how long a read waits for a node that has just started
inline constexpr Nanos kBetweenSenderRounds = 1s;  // each round costs a replica a query
inline constexpr Nanos kBetweenLookUps = 20ms;  // so that a flood of new senders does not become one of scans

}  // namespace fabric::timing
