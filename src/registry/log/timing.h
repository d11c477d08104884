// Every timeout of the log, from the round trip between replicas.
#pragma once

#include <algorithm>

#include "base/time/instant.h"

namespace fabric::log {

struct Timing {
  // A leader that is not scheduled for this long keeps its place.
  static constexpr Nanos kStall = 50ms;

  explicit constexpr Timing(Nanos trip)
      : round_trip(trip),
        heartbeat(std::max<Nanos>(10ms, trip / 4)),
        loyalty(kStall + heartbeat + trip),
        election(loyalty + heartbeat),
        retry(heartbeat + 2 * trip),
        resign(2 * election + 2 * trip),
        read(400ms + 10 * trip),
        fate(2s + 10 * trip),
        absent(1s + 10 * trip) {}

  Nanos round_trip;
  Nanos heartbeat;
  Nanos loyalty;   // a follower refuses pre-votes for this long after hearing its leader
  Nanos election;  // and stands itself after this long
  Nanos retry;     // between rounds of pre-votes, and between first and second in line
  Nanos resign;    // a leader that no follower answers steps down
  Nanos read;      // a read fails
  Nanos fate;      // a proposal's fate is called unknown
  Nanos absent;    // a silent replica is called awaited
  Nanos stuck_disk = 1s;
  Nanos longest_election = 4s;
};

}  // namespace fabric::log
