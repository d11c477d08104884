#include "registry/planning/trust.h"

namespace fabric::registry {
namespace {

// The links that a join crosses, from the node to where the flow plays.
std::vector<Port> way_of_join(Context& context, DestinationId destination, FlowId flow) {
  const auto fetch = context.reservations.admission().fetch_time(destination, flow);
  if (!fetch) return {};
  std::vector<Port> way =
      context.transit.paths().path(context.plant.destinations[destination].node, flow, fetch->plane);
  way.resize(std::min<std::size_t>(way.size(), fetch->hops));
  return way;
}

bool leaves_its_site(Context& context, DestinationId destination, FlowId flow) {
  const auto& processes = context.plant.processes;
  const std::string& site = processes[context.plant.destinations[destination].node].site;
  return std::ranges::any_of(way_of_join(context, destination, flow),
                             [&](const Port& port) { return processes[port.peer].site != site; });
}

// Trouble at another site does not touch a flow that plays in this one already.
bool is_doubtful_fetch(Context& context, DestinationId destination, FlowId flow) {
  const Plant& plant = context.plant;
  const ProcessId node = plant.destinations[destination].node;
  const ProcessId source = plant.flows[flow].node;
  const SteadyTime now = context.steady();
  const auto is_doubtful = [&](const Port& port) { return context.doubts.has_link(now, port.link); };
  if (context.doubts.any_link(now) &&
      std::ranges::any_of(way_of_join(context, destination, flow), is_doubtful))
    return true;
  return (context.doubts.has_node(now, source) || context.doubts.has_path(now, source, node)) &&
         (plant.processes[source].site == plant.processes[node].site ||
          leaves_its_site(context, destination, flow));
}

// A margin of a few milliseconds is too thin for a long fetch over a link whose delay is only measured. Where
// the entry's way is short beside it, arming adds little.
bool rests_on_a_long_guess(Context& context, const SalvoRequest& request, const Plan& plan) {
  const Nanos entry = decode_time(plan.forecast.entry_at()) - context.time();
  const Nanos long_fetch = std::max(timing::kHintWait, 10 * entry);
  const auto is_unstated = [&](const Port& port) {
    return context.transit.paths().figures_in(port).deviation > timing::kDoubtfulChange;
  };
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.fetch[i] <= long_fetch || plan.result.routes[i].state != TakeState::accepted) continue;
    for (const FlowId flow : request.routes[i].flows) {
      if (is_flow(flow) &&
          std::ranges::any_of(way_of_join(context, request.routes[i].destination, flow), is_unstated))
        return true;
    }
  }
  return false;
}

}  // namespace

void score_forecast(Context& context, PlantTime forecast, ProcessId node, const pb::Ready& ready) {
  if (decode_time(ready.sent()) <= forecast) return;
  const Plant& plant = context.plant;
  const bool came_far = ready.has_last_flow() && ready.last_flow() < plant.flows.size() &&
                        ready.last_destination() < plant.destinations.size() &&
                        leaves_its_site(context, ready.last_destination(), ready.last_flow());
  if (came_far) {
    context.doubts.blame_path(context.steady(), plant.flows[ready.last_flow()].node, node);
  } else {
    context.doubts.blame_node(context.steady(), node);
  }
}

bool is_past_waiting_for(const Context& context, ProcessId node) {
  return context.evidence.silent_for(node, 2 * timing::kReportPeriod + timing::kArmingWait);
}

// Some media does not flow until the entry is applied: that of an input which it sets or wakes.
bool may_be_armed(const SalvoRequest& request, const Plan& plan) {
  return !request.frame && !plan.hintless && request.settings.empty() && plan.relayable == PlantTime{};
}

// A node asks for a lost packet once the fetch should have ended, and again every half round trip, since a
// request or its answer may be lost too. This allows for four tries. No frame has more time than its link
// offset.
void allow_for_losses(Context& context, const SalvoRequest& request, Plan& plan) {
  constexpr Nanos kBetweenTries = 5ms;  // at the least
  context.doubts.follow(context.steady(), context.transit.paths());
  if (!context.doubts.any_link(context.steady())) return;
  const auto loses = [&](const Port& port) {
    return context.transit.paths().figures_in(port).loss() >= kDoubtfulLoss;
  };
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted || plan.fetch[i] == 0ns) continue;
    const DestinationId id = request.routes[i].destination;
    Nanos longest{0};
    for (const FlowId flow : request.routes[i].flows) {
      if (!is_flow(flow) || std::ranges::none_of(way_of_join(context, id, flow), loses)) continue;
      const Nanos trip = time_for(*context.reservations.admission().fetch_time(id, flow));
      longest = std::max(longest, kBetweenTries + trip + 3 * std::max(trip / 2, kBetweenTries));
    }
    plan.fetch[i] += std::min(longest, context.plant.destinations[id].times().longest_from(context.time()));
  }
}

bool trusts_forecast(Context& context, const SalvoRequest& request, const Plan& plan) {
  context.doubts.follow(context.steady(), context.transit.paths());
  if (rests_on_a_long_guess(context, request, plan)) return false;
  if (!context.doubts.any(context.steady())) return true;
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    const RouteRequest& route = request.routes[i];
    if (context.doubts.has_node(context.steady(), context.plant.destinations[route.destination].node))
      return false;
    for (const FlowId flow : route.flows) {
      if (is_flow(flow) && plan.fetch[i] > 0ns && is_doubtful_fetch(context, route.destination, flow))
        return false;
    }
  }
  return true;
}

}  // namespace fabric::registry
