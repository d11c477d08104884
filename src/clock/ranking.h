// The orders in which processes take up the roles of root and leader. Every process works out the same.
#pragma once

#include <vector>

#include "plant/plant.h"

namespace fabric::clock {

// From `origin` to each process, over routers and links that carry media. It is kFarAway where there is no
// way.
inline constexpr int kFarAway = 1 << 16;
std::vector<int> media_hops(const Plant& plant, ProcessId origin, Plane plane);

class Ranking {
 public:
  explicit Ranking(const Plant& plant);

  // The hops to the furthest source node. Bounds are narrowest when they count from where this is least.
  std::uint32_t reach(ProcessId process) const { return reach_[process]; }

  // From 0, for the most central router.
  std::uint32_t as_root(ProcessId process) const { return as_root_[process]; }

  // Host clocks first, then by the priorities in the plant file, and then as for the root.
  std::uint32_t as_founder(ProcessId process) const { return as_founder_[process]; }

  bool is_central(ProcessId process) const { return reach_[process] == radius_; }

  // No further from some source node than the most central router is from all: it may lie between two.
  bool is_inner(ProcessId process) const { return nearest_[process] <= radius_; }

 private:
  std::vector<std::uint32_t> nearest_;
  std::uint32_t radius_ = 0;
  std::vector<std::uint32_t> reach_;
  std::vector<std::uint32_t> as_root_;
  std::vector<std::uint32_t> as_founder_;
};

}  // namespace fabric::clock
