// The times by which processes are started, watched and stopped.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// `fabric up`.
inline constexpr auto kUpLook = 100ms;  // soon enough for a person who is watching
// Between lines that say what is awaited, so that they do not fill the log.
inline constexpr auto kTimeToTell = 10s;
inline constexpr auto kPauseWhenEmpty = 500ms;  // between looks, with no process running here
// A node that has ended may have handed over, and so not have failed.
inline constexpr auto kTimeToSucceed = 1s;
inline constexpr auto kTimeToLeave = 5s;       // for a process that is removed
inline constexpr auto kTimeToFreePorts = 20s;  // for another host to look, and then for its processes to exit
// A plant on one host that is not running by then has failed to start.
inline constexpr auto kTimeToRun = 120s;
// After this, a destination that does not play is a matter for the status.
inline constexpr auto kTimeToPlay = 15s;
inline constexpr auto kTimeToExit = 10s;  // then it is killed, so that a hung process cannot hold `up`
// A process that is removed goes on serving its neighbours, until they have moved their flows.
inline constexpr auto kTimeToEmpty = 2s;
inline constexpr Nanos kGatewayRead = 250ms;  // twice as often as a gateway writes

// Asking other hosts for the running edition.
inline constexpr auto kTimeToJoinPlant = 10s;     // its record may be megabytes
inline constexpr auto kTimeToFetchEdition = 10s;  // likewise
// Between rounds, so that those which are playing are seldom asked.
inline constexpr auto kPauseForOthers = 1s;
inline constexpr auto kTimeToWitness = 500ms;  // a start waits this long for a process that is down

// Hosts that dial in.
inline constexpr auto kHubExchangePeriod = 1s;  // so a revocation takes this long to reach a hub
inline constexpr auto kHubWordLasts = 4s;       // then a replica no longer knows how its lines are
inline constexpr auto kTimeToReachHub = 20s;    // a person is waiting
inline constexpr auto kTimeToVisit = 3s;        // `up` is held meanwhile
inline constexpr auto kVisitPeriod = 5s;        // between looks at a hub's edition

// Handing a node over.
inline constexpr Nanos kTimeToWelcome = 5s;       // a predecessor that is silent for longer has hung
inline constexpr Nanos kSuccessorPortLook = 1ms;  // short, since the successor waits for the port
// So that the wait for the predecessor's last message can be stopped.
inline constexpr Nanos kWatchLook = 10ms;
inline constexpr Nanos kDoorLook = 10ms;   // so that a stop is not held up by a wait for a successor
inline constexpr Nanos kTimeToSpeak = 2s;  // so that a silent caller cannot keep others out

}  // namespace fabric::timing
