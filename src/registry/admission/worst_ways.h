// The slowest way that any flow may take from one node to another.
#pragma once

#include "plant/paths.h"

namespace fabric {

// A flow's id chooses among the shortest paths, so one answer holds for all of a node's flows that have no
// `via`.
class WorstWays {
 public:
  struct Way {
    std::int32_t transit_us = -1;  // over its hops, as live_transit counts them
    std::int32_t round_trip_us = 0;
    std::uint32_t hops = 0;
  };

  // With the links that carry media now. It keeps its own paths, so another thread may go on using those.
  WorstWays(const Plant& plant, const Paths& paths);

  std::uint64_t paths_version() const { return version_; }

  // Null if there is no path.
  const Way* between(ProcessId origin, ProcessId to, Plane plane);

 private:
  const Plant& plant_;
  Paths paths_;
  std::uint64_t version_;
  std::vector<std::vector<std::array<Way, 2>>> ways_;  // by the process reached, then by origin and plane
};

}  // namespace fabric
