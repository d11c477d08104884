// How far apart a plant's processes are, for control messages and for time.
#pragma once

#include <map>
#include <span>

#include "plant/plant.h"

namespace fabric::lab {

Nanos round_trip(const Link& link);

// From one process to each, through routers alone. An hour where there is no way.
std::vector<Nanos> round_trips(const Plant& plant, ProcessId from);

// Between a replica and any process.
Nanos longest_round_trip(const Plant& plant);

// The processes whose clocks a route's proof of alignment rests on.
class ClockWays {
 public:
  explicit ClockWays(const Plant& plant) : plant_(plant) {}

  // Its sources, and all on a shortest way from a neighbour of one to another source, or to a likely root.
  bool passes(std::span<const FlowId> route, ProcessId process) const;

  const std::vector<ProcessId>& roots() const;

 private:
  const std::vector<int>& costs_from(ProcessId from) const;

  const Plant& plant_;
  mutable std::map<ProcessId, std::vector<int>> costs_;
  mutable std::vector<ProcessId> roots_;
};

}  // namespace fabric::lab
