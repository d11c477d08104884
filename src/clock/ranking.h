// The orders in which processes take up the roles of root and leader. Every process works out the same.
// Other regions' processes count for nothing in them.
#pragma once

#include <optional>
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

  // Adverts cross tie lines, so they give a root or leader by a number that no other region's has.
  std::uint32_t number_of(ProcessId process) const { return first_number_ + process; }
  bool is_known(std::uint32_t number) const {
    return find(number) || (first_number_ != 0 && number >= kMaxProcesses);
  }
  std::optional<ProcessId> find(std::uint32_t number) const {  // nothing, for another region's
    return number - first_number_ < reach_.size() ? std::optional(number - first_number_) : std::nullopt;
  }

  // These take numbers. No region knows another's ranks, so a plant with regions goes by the numbers alone.
  // A root in another region is left where that has put it.
  std::uint32_t as_leader(std::uint32_t number) const {
    return first_number_ != 0 ? number : as_root_[number];
  }
  std::uint32_t as_host(std::uint32_t number) const {
    return first_number_ != 0 ? number : as_founder_[number];
  }
  std::uint32_t reach_of_root(std::uint32_t number) const {
    const std::optional<ProcessId> root = find(number);
    return root ? reach_[*root] : radius_;
  }
  bool is_central_root(std::uint32_t number) const { return reach_of_root(number) == radius_; }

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
  std::uint32_t first_number_ = 0;
  std::vector<std::uint32_t> nearest_;
  std::uint32_t radius_ = 0;
  std::vector<std::uint32_t> reach_;
  std::vector<std::uint32_t> as_root_;
  std::vector<std::uint32_t> as_founder_;
};

}  // namespace fabric::clock
