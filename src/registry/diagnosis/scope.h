// The routes that a change to the plant could affect. Any other keeps its path, its timing and its share of
// each link.
#pragma once

#include "plant/change.h"
#include "registry/diagnosis/remainder.h"

namespace fabric::diagnosis {

class Scope {
 public:
  // The same links and processes at work, in the running edition and in the next.
  struct Case {
    const Remainder& running;
    const Remainder& next;
  };

  // Both plants must outlive it.
  Scope(const Plant& running, const Plant& next, std::initializer_list<Case> cases);

  bool is_empty() const { return empty_; }
  bool has(const registry::PossibleRoutes& possible) const;

 private:
  void compare_paths(const Case& compared, ProcessId origin, Plane plane);
  bool has_any(ProcessId node, const Flows& flows) const;

  const Plant& next_;
  Footprint footprint_;
  std::vector<DestinationId> retimed_;
  std::vector<std::vector<bool>> moved_;  // by a flow's node, and then by the process that it is brought to
  bool empty_ = false;
};

}  // namespace fabric::diagnosis
