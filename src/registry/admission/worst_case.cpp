#include "registry/admission/worst_case.h"

#include <algorithm>
#include <map>

namespace fabric {

WorstCase::WorstCase(FlowTrees& trees, std::span<const Unsettled> flows) : trees_(trees) {
  std::map<std::uint64_t, Concerned> groups;
  std::vector<FlowTrees::Demand> path;
  for (const Unsettled& each : flows) {
    for (const Plane plane : kPlanes) {
      path.clear();
      if (each.planes.has(plane)) trees.survey(each.node, each.flow, plane, path);
      if (!trees.is_overbooked(path)) continue;
      groups[each.group].emplace_back(&each, plane);
      taken_out_.insert(taken_out_.end(), each.reservations, {each.node, each.flow, plane});
    }
  }
  for (const auto [at, flow, plane] : taken_out_) trees.remove(at, flow, plane, Use::planned);
  for (const auto& [key, group] : groups) hold_room(group);
}

WorstCase::~WorstCase() {
  for (const auto& [way, bit_rate] : held_) trees_.add_load(way, -bit_rate);
  for (const auto [at, flow, plane] : taken_out_) trees_.add(at, flow, plane, Use::planned);
  for (const auto [at, flow, plane] : pinned_) trees_.remove(at, flow, plane, Use::planned);
}

// A flow that crosses a link either way needs no room of the group's. It is pinned there, since its other
// holders may let go.
void WorstCase::hold_room(const Concerned& group) {
  struct Crossing {
    std::int64_t bit_rate = 0;
    bool before = false;
    bool after = false;
  };
  std::map<std::tuple<FlowTrees::Way, FlowId, Plane>, Crossing> crossings;
  std::vector<FlowTrees::Demand> path;
  for (const auto& [each, plane] : group) {
    path.clear();
    trees_.survey(each->node, each->flow, plane, path);
    for (const FlowTrees::Demand& demand : path) {
      Crossing& crossing = crossings[{demand.way, each->flow, plane}];
      crossing = {demand.bit_rate, crossing.before || each->is_old || demand.reserved,
                  crossing.after || !each->is_old || demand.reserved};
    }
  }
  std::map<FlowTrees::Way, std::array<std::int64_t, 2>> loads;  // before and after
  for (const auto& [which, crossing] : crossings) {
    const auto [way, flow, plane] = which;
    if (crossing.before && crossing.after) {
      pinned_.push_back({trees_.sender(way ^ 1U), flow, plane});
      trees_.add(pinned_.back().at, flow, plane, Use::planned);
    } else {
      loads[way][crossing.after ? 1 : 0] += crossing.bit_rate;
    }
  }
  for (const auto& [way, both] : loads) {
    held_.emplace_back(way, std::ranges::max(both));
    trees_.add_load(way, held_.back().second);
  }
}

}  // namespace fabric
