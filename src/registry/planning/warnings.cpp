#include "registry/planning/warnings.h"

namespace fabric::registry {

void warn_of_black(const Plant& plant, const State& state, const RouteRequest& route, std::string& warning) {
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    if (route.flows[level] != kNoFlow) continue;
    const Level& spec = plant.destinations[route.destination].levels[level];
    if (spec.format.essence != Essence::video) continue;
    const Timeline& timeline = state.timeline(route.destination);
    const auto has_picture = [&](const Flows& flows) { return is_flow(flows[level]); };
    if (!has_picture(timeline.base) && std::ranges::none_of(timeline.takes, has_picture, &Take::flows))
      continue;
    warning.append(warning.empty() ? "" : "; ").append("it removes the picture, so the output goes black");
    return;
  }
}

}  // namespace fabric::registry
