#include "node/core/lone_planes.h"

#include <algorithm>

#include "clock/stamp.h"
#include "plant/cheapest.h"

namespace fabric {

bool LonePlanes::leave_one(const Plant& plant, const Paths& paths, DestinationId destination,
                           std::span<const FlowId> route) {
  const bool edited = std::exchange(edition_, plant.edition.number()) != plant.edition.number();
  if (edited) ranking_.reset();
  if (std::exchange(version_, paths.version()) != paths.version() || edited) {
    known_.clear();
    bounds_.clear();
  }
  Known& known = known_[destination];
  if (!std::ranges::equal(known.route, route)) {
    const PlaneSet late = readiness(plant, paths, plant.destinations[destination], route).late;
    const auto mutes = [&](Plane plane) { return would_mute(plant, paths, route, plane); };
    known = {{route.begin(), route.end()}, late.red != late.blue || std::ranges::any_of(kPlanes, mutes)};
  }
  return known.one_left;
}

bool LonePlanes::would_mute(const Plant& plant, const Paths& paths, std::span<const FlowId> route,
                            Plane plane) {
  return has_clocks_too_wide(plant, route,
                             [&](ProcessId node) { return least_bound(plant, paths, node, plane); });
}

// By declared asymmetries alone: from the nearest host clock, or else from the root that the plane would
// have.
Nanos LonePlanes::least_bound(const Plant& plant, const Paths& paths, ProcessId node, Plane plane) {
  const auto [known, added] = bounds_.try_emplace({node, plane});
  if (!added) return known->second;
  if (!ranking_) ranking_.emplace(plant);
  const auto step = [&](ProcessId at, const Port& port, Nanos so_far) -> std::optional<Nanos> {
    const Link& link = plant.links[port.link];
    const bool relays = at == node || plant.processes[at].role == Role::router;
    if (!relays || !link.planes.has(plane) || !paths.link_up(port.link)) return std::nullopt;
    return so_far + link.max_asymmetry / 2;
  };
  const auto ways = cheapest_ways<Nanos>(plant, node, step);
  std::optional<Nanos> from_host;
  ProcessId root = node;
  for (ProcessId id = 0; id < ways.size(); ++id) {
    if (!ways[id]) continue;
    if (const auto& host = plant.processes[id].clock.host)
      from_host = std::min(from_host.value_or(Nanos::max()), ways[id]->cost + host->within);
    if (ranking_->as_root(id) < ranking_->as_root(root)) root = id;
  }
  return known->second = from_host.value_or(ways[root]->cost);
}

}  // namespace fabric
