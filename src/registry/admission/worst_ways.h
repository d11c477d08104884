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

  // With the links that carry media now. It asks for no path, so another thread may go on doing so.
  WorstWays(const Plant& plant, const Paths& paths);

  std::uint64_t paths_version() const { return version_; }

  // Nothing if there is no path.
  std::optional<Way> between(ProcessId origin, ProcessId to, Plane plane);

 private:
  // A link as the process at one end receives by it.
  struct Inlet {
    ProcessId peer = 0;
    PlaneSet planes;
    std::int32_t transit_us = 0;
    std::int32_t round_trip_us = 0;
  };
  static constexpr std::uint32_t kNoRouter = ~0U;

  Way by_inlets(ProcessId origin, ProcessId to, Plane plane) const;
  void survey(ProcessId origin);

  std::uint64_t version_;
  std::vector<std::vector<Inlet>> inlets_;  // by process
  std::vector<ProcessId> routers_;
  std::vector<std::uint32_t> places_;  // of each process among those

  // By origin, router and plane. Nodes are left out, which keeps a large plant's within the cache.
  std::vector<std::vector<std::array<Way, 2>>> ways_;
};

}  // namespace fabric
