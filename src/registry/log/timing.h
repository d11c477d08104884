// Every timeout of the log, from the round trip between replicas and the stalls of their hosts.
#pragma once

#include <algorithm>

#include "base/time/instant.h"

namespace fabric::log {

struct Timing {
  // A leader that is not scheduled for this long keeps its place even on a calm host, since the first stall
  // comes without warning. Any longer than the most, and nodes would lose their leases before an election.
  static constexpr Nanos kLeastStall = 50ms;
  static constexpr Nanos kMostStall = 200ms;
  // About what an election costs, with its writes. A request gains nothing by waiting out a longer stall.
  static constexpr Nanos kBriefStall = 30ms;

  // The heartbeat follows the declared round trip alone, so that every replica expects the same.
  constexpr Timing(Nanos declared_trip, Nanos trip, Nanos stall, Nanos waited_out = 0ns)
      : heartbeat(std::max<Nanos>(10ms, declared_trip / 4)),
        election(std::clamp(stall, kLeastStall, kMostStall) + heartbeat + trip),
        hurried(std::min(election, heartbeat + std::max(2 * trip, waited_out))),
        retry(heartbeat + 2 * trip),
        resign(2 * election + retry + heartbeat),
        read(400ms + 10 * trip),
        absent(1s + 10 * trip) {}

  Nanos heartbeat;
  Nanos election;  // a follower refuses pre-votes for this long after hearing its leader, and then stands
  // The same while a request waits. An election takes three round trips, so it is worth holding once the
  // leader has been away for about as long, unless its stall is likely to end: see Pulse::timing.
  Nanos hurried;
  Nanos retry;             // between rounds of pre-votes, and between one in line and the next
  Nanos resign;            // a leader that no majority answers steps down
  Nanos read;              // a read fails
  Nanos absent;            // a silent replica is called awaited
  Nanos greeting = 500ms;  // followers keep each other's nonces fresh, which saves an election a round
  Nanos stuck_disk = 1s;
  Nanos longest_election = 4s;
};

// Handing the lead to a swifter replica.
// A handover holds takes up for three round trips, so the gain must be clear and the lead must have settled.
inline constexpr Nanos kHarmlessDrag = 1ms;
inline constexpr Nanos kLeastReign = 2s;

// Measuring the other replicas.
inline constexpr Nanos kSilencePeriod = 15s;   // a stall counts for one or two of these, since stalls recur
inline constexpr Nanos kDragWindow = 2s;       // delays fade over this time, so that only lasting ones add up
inline constexpr Nanos kDragRemembered = 60s;  // so that the lead does not soon return to a slow replica
inline constexpr Nanos kLongestDelay = 60ms;   // so that no one stall makes a replica slow
// Patience with a large message allows for a link of 10 Mbit/s, or by measurement for one down to 100 kbit/s.
inline constexpr Nanos kLeastPerByte = 800ns;
inline constexpr Nanos kMostPerByte = 80us;

// The disk.
inline constexpr Nanos kRetryFailedWrite = 200ms;  // so that a full disk is not tried without rest

}  // namespace fabric::log
