#include "registry/planning/lost_salvos.h"

namespace fabric::registry {

bool nodes_are_estranged(const Context& context) {
  return std::ranges::any_of(context.evidence.all(),
                             [&](const LatestReport& said) { return shuns(said.era, context.era()); });
}

std::optional<ProcessId> may_hold(const Context& context, const SalvoRequest& request) {
  if (is_edit(verb_of(request.intent))) return std::nullopt;
  const Plant& plant = context.plant;
  // As when the saved salvo that it fires, or the salvo that it undoes, was lost too.
  const bool names_no_node = request.routes.empty() && request.settings.empty();
  for (const ProcessId node : context.unadopted()) {
    const auto is_there = [&](const RouteRequest& route) {
      return route.destination < plant.destinations.size() &&
             plant.destinations[route.destination].plays_on(node);
    };
    if (names_no_node || std::ranges::any_of(request.routes, is_there) ||
        std::ranges::count(request.settings, plant.processes[node].name, &SettingChange::node) != 0)
      return node;
  }
  return std::nullopt;
}

}  // namespace fabric::registry
