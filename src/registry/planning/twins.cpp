#include "registry/planning/twins.h"

#include "registry/planning/trust.h"

namespace fabric::registry {

ProcessId Context::quicker_twin(const Destination& spec) const {
  return std::ranges::min(spec.nodes(), {}, [&](ProcessId node) {
    const LatestReport& said = evidence.of(node);
    return std::tuple(evidence.age(node) > timing::kContact, is_past_waiting_for(*this, node),
                      said.era != era(), said.lag.has_value(), is_drained(node), transit.paths().strain(node),
                      lateness.of_node(steady(), node).own());
  });
}

bool has_twins(const Plant& plant, const Plan& plan) {
  return std::ranges::any_of(plan.result.routes, [&](const RouteResult& route) {
    return route.state == TakeState::accepted && plant.destinations[route.destination].twin;
  });
}

void drop_covered(const Plant& plant, const SalvoRequest& request, const std::vector<bool>& asked,
                  std::set<ProcessId>& unready) {
  std::set<ProcessId> needed;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (!asked[i]) continue;
    const PlayingNodes nodes = plant.destinations[request.routes[i].destination].nodes();
    if (std::ranges::all_of(nodes, [&](ProcessId node) { return unready.contains(node); }))
      needed.insert(nodes.begin(), nodes.end());
  }
  unready = std::move(needed);
}

}  // namespace fabric::registry
