// The one path function, for routers, nodes and the registry.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "plant/plant.h"

namespace fabric {

// A flow takes a path with the fewest hops over media links that are up in its plane, and only routers
// carry it onward. Among equal paths its id decides, so that all its receivers share one tree.
class Paths {
 public:
  explicit Paths(const Plant& plant);  // every link starts up

  bool link_up(LinkId link) const { return up_[link]; }
  void set_link_up(LinkId link, bool up);
  std::uint64_t version() const { return version_; }  // grows whenever a link changes

  // The port of `at` that leads toward the flow's node. None at that node, or with no path.
  std::optional<PortId> upstream(ProcessId at, FlowId flow, Plane plane) const;

  // The ports that a join passes on its way from `at` to the flow's node. Empty where upstream() is none.
  std::vector<Port> path(ProcessId at, FlowId flow, Plane plane) const;

 private:
  const std::vector<std::uint16_t>& hops_to(ProcessId node, Plane plane) const;

  const Plant& plant_;
  std::vector<bool> up_;
  std::uint64_t version_ = 0;
  mutable std::unordered_map<std::uint64_t, std::vector<std::uint16_t>> hops_;
};

}  // namespace fabric
