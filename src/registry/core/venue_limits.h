// What a node on a host that dials in may ask. Such a machine travels, and checks no token, so whoever has it
// must gain no more than its own outputs.
#pragma once

#include <algorithm>

#include "control/salvo.h"

namespace fabric::registry {

// Why it may not, or nothing.
inline std::string_view why_beyond_venue(const Plant& plant, ProcessId node, const SalvoRequest& request,
                                         bool cancel) {
  const auto is_own_route = [&](const RouteRequest& route) {
    return route.destination < plant.destinations.size() &&
           plant.destinations[route.destination].plays_on(node);
  };
  const auto is_own_setting = [&](const SettingChange& change) {
    return change.node == plant.processes[node].name;
  };
  if (!std::ranges::all_of(request.routes, is_own_route) ||
      !std::ranges::all_of(request.settings, is_own_setting))
    return "a venue may change only its own destinations";
  // Those ids are drawn at random, so it knows only its own.
  if (cancel && !request.id.starts_with("nmos-")) return "a venue may cancel only its own IS-05 activations";
  if (!std::holds_alternative<ask::Take>(request.intent) || request.override_locks)
    return "a venue may only take, and may override no lock";
  return {};
}

}  // namespace fabric::registry
