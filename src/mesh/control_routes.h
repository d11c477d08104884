// The ways by which control messages cross the plant's links. The sender names every hop, so a router keeps
// nothing for them, and no message can circle while link states differ.
#pragma once

#include <array>
#include <map>

#include "plant/cheapest.h"
#include "plant/paths.h"

namespace fabric {

struct ControlRoute {
  std::string ports;          // by which each process on it sends, a byte each
  std::uint32_t mtu = 0;      // the least of its links'
  std::int64_t capacity = 0;  // likewise
  Nanos delay{0};
};

class ControlRoutes {
 public:
  ControlRoutes(const Plant& plant, ProcessId self, const Paths& paths)
      : plant_(&plant), self_(self), paths_(paths) {}

  void take_edition(const Plant& plant) { plant_ = &plant; }

  // The quickest in each plane that has one, or else one that changes planes. Valid until the next call.
  const std::vector<ControlRoute>& to(ProcessId peer);

  // What is left of a route that has led from `origin` to this process by that port. Nothing if it has not,
  // or has passed a process twice or one that relays nothing. So only a router between two processes can
  // speak to one as the other.
  std::optional<std::string_view> rest_of(ProcessId origin, std::string_view ports, PortId came_by) const;

 private:
  using Cost = std::pair<int, Nanos>;  // links outside the plane, and delay
  using Tree = std::vector<std::optional<Reached<Cost>>>;

  bool may_pass(ProcessId origin, ProcessId at, const Port& port) const;
  Tree search(Plane plane) const;
  ControlRoute trace(const Tree& tree, ProcessId peer) const;

  const Plant* plant_;
  ProcessId self_;
  const Paths& paths_;
  std::optional<std::uint64_t> version_;  // of the paths, for which the rest were found
  std::array<Tree, 2> trees_;             // by plane
  std::map<ProcessId, std::vector<ControlRoute>> routes_;
};

}  // namespace fabric
