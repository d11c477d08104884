#include "registry/evidence/possible_routes.h"

#include "plant/channel_map.h"

namespace fabric::registry {

bool PossibleRoutes::is_astray() const {
  return reports.is_astray(plant, destination) || std::ranges::any_of(timeline.takes, &Take::repair);
}

std::vector<Flows> PossibleRoutes::strays(PlantTime by) const {
  std::vector<Flows> routes;
  for (const Withdrawal& each : timeline.withdrawn) {
    if (each.due <= by) routes.push_back(each.flows);
  }
  if (is_astray()) routes.push_back(seen.active);
  // An early release stored no flows with a withdrawal, and a node may have reported none yet.
  for (Flows& flows : routes) {
    flows.resize(timeline.base.size(), kKeepFlow);
    std::ranges::replace_if(
        flows,
        [&](FlowId flow) { return is_flow(flow) && (!plant.has_flow(flow) || plant.flows[flow].removed); },
        kNoFlow);
  }
  return routes;
}

std::vector<Route> PossibleRoutes::all() const {
  std::vector<Route> routes{Route(timeline.base.begin(), timeline.base.end())};
  for (const Take& take : timeline.takes) {
    routes.push_back(routes.back());
    overlay(routes.back(), take.flows);
  }
  // A node that is cut off fires one withdrawn take after another.
  Flows astray = wanted_at(timeline, {});
  for (const Flows& flows : strays()) {
    overlay(astray, flows);
    routes.emplace_back(astray.begin(), astray.end());
  }
  // A level that a restart has left with a flow that it cannot play is silent, and the others play on.
  const auto& levels = plant.destinations[destination].levels;
  for (Route& route : routes) {
    for (std::size_t level = 0; level < route.size(); ++level) {
      if (is_flow(route[level]) && !can_play(plant, route[level], levels[level])) route[level] = kNoFlow;
    }
  }
  std::ranges::copy(plant.destinations[destination].fallbacks, std::back_inserter(routes));
  std::erase_if(routes, [](const Route& route) { return std::ranges::none_of(route, is_flow); });
  return routes;
}

}  // namespace fabric::registry
