#include "registry/planning/unsettled.h"

namespace fabric::registry {

std::set<DestinationId> unsettled_destinations(const Context& context) {
  std::set<DestinationId> destinations = context.state.in_doubt();
  const auto is_at_once = [](const Take& take) { return take.immediate || take.repair; };
  for (const DestinationId id : context.state.busy().all()) {
    if (std::ranges::any_of(context.state.timeline(id).takes, is_at_once)) destinations.insert(id);
  }
  for (const auto& [node, said] : context.evidence.takes().troubled()) {
    for (const pb::Stray& stray : said->strays) destinations.insert(stray.destination());
  }
  return destinations;
}

std::vector<Unsettled> unsettled_flows(const Context& context, DestinationId destination) {
  const Timeline& timeline = context.state.timeline(destination);
  const Flows base = whole_flows(timeline.base);
  std::optional<SalvoKey> salvo;
  std::vector<Flows> outcomes;
  const auto add_outcome = [&](std::optional<SalvoKey> key, const auto& change) {
    if (change.size() != base.size()) return;
    overlay(outcomes.emplace_back(base), whole_flows(change));
    salvo = key;
  };
  std::set<FlowId> scheduled;
  for (const Take& take : timeline.takes) {
    const Flows taken = whole_flows(take.flows);
    take.immediate ? add_outcome(take.key, taken) : scheduled.insert(taken.begin(), taken.end());
  }
  for (const Withdrawal& each : timeline.withdrawn) add_outcome(each.key, each.flows);
  if (context.possible_routes(destination).is_astray())
    add_outcome(std::nullopt, context.evidence.observation(destination)->active);

  std::set<FlowId> all(base.begin(), base.end());
  for (const Flows& outcome : outcomes) all.insert(outcome.begin(), outcome.end());
  const Destination& spec = context.plant.destinations[destination];
  std::vector<Unsettled> flows;
  for (const FlowId flow : all) {
    const auto has_it = [flow](const Flows& route) { return std::ranges::count(route, flow) != 0; };
    const bool is_old = has_it(base);
    const std::uint32_t held = context.reservations.held(destination, flow);
    if (held == 0 || scheduled.contains(flow) || (is_old && std::ranges::all_of(outcomes, has_it))) continue;
    // One that may play beside either the old flows or the new needs room of its own.
    const bool is_apart = !salvo || (is_old && std::ranges::any_of(outcomes, has_it));
    for (const ProcessId node : spec.nodes())
      flows.push_back({is_apart ? flow : *salvo, flow, node, spec.planes, held, is_old || is_apart});
  }
  return flows;
}

}  // namespace fabric::registry
