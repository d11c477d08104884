// The times of the real runtime's threads and sockets.
#pragma once

#include "base/time/instant.h"

namespace fabric::timing {

// The standby thread.
inline constexpr Nanos kStandbyPatience = 2ms;  // a loop that is later than this is being kept from its CPU
// The standby thread does not watch the sockets, so while it stands in it looks this often.
inline constexpr Nanos kStandbyPause = 600us;

// Sharing the host's CPUs.
// The standby thread makes up for less, and moving costs a cold cache.
inline constexpr Nanos kLateWhenPinned = 6ms;
inline constexpr Nanos kFreeTime = 30ms;          // outlasts the work of a salvo
inline constexpr Nanos kPostPeriod = 60ms;        // whole frames at 50 a second, and slots at any rate
inline constexpr Nanos kPrecedenceReview = 10ms;  // a few times in the longest burst
inline constexpr Nanos kThreadSearch = 1s;        // threads seldom start, and listing them is costly
inline constexpr Nanos kLongestCpuBurst = 40ms;   // several big salvos

// Threads for big pictures.
inline constexpr Nanos kShortestShardRest = 2ms;  // so that each wake-up finds a batch
// A flood must leave the machine time to poll.
inline constexpr Nanos kLongestRound = 4ms;
// Helpers that cannot catch up in this time are overloaded, and must not starve the rest of the host.
inline constexpr Nanos kLongestHurry = 200ms;

// Pacing.
// A sleep ends up to this late.
inline constexpr Nanos kOversleep = 80us;
inline constexpr Nanos kLongestMetronomeRest = 1s;  // with nothing to send
// Linux stops a CPU's real-time threads for 50 ms once they have had 95% of a second. So a thread that spins
// spends a part of each period as an ordinary one.
inline constexpr Nanos kHurryPeriod = 50ms;
inline constexpr Nanos kUnhurried = 5ms;

// Links.
// A rate that fills the socket's buffer in this time, which is two slots.
inline constexpr Nanos kTorrentFills = 20ms;
inline constexpr Nanos kTorrentWindow = 40ms;  // several slots, since media comes in bursts
// At the least, so that draining leaves time for other work.
inline constexpr Nanos kTorrentDrainPeriod = 500us;
// A replica that vets a change binds an added process's ports for a moment, and may be vetting a resend of
// it.
inline constexpr Nanos kPortPatience = 2s;
inline constexpr Nanos kPortLook = 10ms;
// A link that uses its sockets sends far more often than this.
inline constexpr Nanos kQuietAfter = 500ms;
// Joined datagrams count as having come with the first, so an injected delay is out by this at most.
inline constexpr Nanos kCameTogether = 200us;

// Plain RTP.
inline constexpr Nanos kStillSending = 500ms;  // longer than any frame, in which every essence sends
inline constexpr Nanos kFailureStands = 3s;    // as far back as `live` speaks for

// Control connections.
inline constexpr auto kGreetingTime = 2s;  // so that a caller that says nothing cannot keep a connection
// Short beside a node's lease, so that a lost connection does not end it.
inline constexpr auto kRedialTime = 40ms;
inline constexpr auto kTrustPeriod = 2s;  // a revoked peer keeps its connection no longer
// Handshakes that come by the links take about a tenth of a replica's control thread at most.
inline constexpr Nanos kBetweenHandshakes = 10ms;
inline constexpr int kHandshakesAtOnce = 50;
inline constexpr Nanos kFirstDial =
    1s;  // three round trips of a long line, and less than a clock takes to lock

// The host's clock.
inline constexpr Nanos kHostClockLook = 100ms;  // each look asks the kernel, and perhaps a daemon

}  // namespace fabric::timing
