#include "registry/planning/head_start.h"

#include <map>

#include "control/timing.h"
#include "plant/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kWorthAStart = 1ms;
constexpr Nanos kWorthAnOffer = 8ms;  // its backfill crosses the link twice, since the join asks again
constexpr Nanos kOfferGuard = 2ms;    // media that overtakes the word of it is dropped

// A shorter fetch ends before the frame could be written anyway.
bool gets_head_start(const Plan& plan, std::size_t route) {
  return plan.result.routes[route].state == TakeState::accepted && !plan.rushed &&
         (plan.roomy || plan.fetch[route] > kWriteAhead);
}

struct Join {
  ProcessId node = 0;
  FlowId flow = kNoFlow;
  Plane plane = Plane::red;
  std::uint32_t hops = ~0U;  // to where the flow plays
  bool hurried = false;
};

bool on_two_clocks(const Context& context, const RouteRequest& route) {
  const FrameNumber now = first_due(context.plant.destinations[route.destination], context.time());
  Flows flows = wanted_at(context.state.timeline(route.destination), now);
  overlay(flows, Flows(route.flows.begin(), route.flows.end()));
  std::optional<ProcessId> clock;
  return std::ranges::any_of(flows, [&](FlowId flow) {
    if (!is_flow(flow)) return false;
    const ProcessId node = context.plant.flows[flow].node;
    return std::exchange(clock, node).value_or(node) != node;
  });
}

std::optional<Fetch> fetch_of(Context& context, const RouteRequest& route, FlowId flow) {
  return context.reservations.admission().fetch_time(route.destination, flow, on_two_clocks(context, route));
}

// Follows a join upstream, and returns when its media reaches the node, from when `sender` sends its word.
// Calls start(router), and for the far end of a port, offer(port, wait, hop) and, where the word is far ahead
// of the join, overtake(port). Only there is a flow hurried ahead of its node.
template <class Start, class Offer, class Overtake>
Nanos follow(Context& context, ProcessId sender, Join join, Start start, Offer offer, Overtake overtake) {
  const Plant& plant = context.plant;
  Nanos joined = context.transit.between(sender, join.node).value_or(0ns);
  Nanos ready = joined;
  Nanos way_back{0};
  ProcessId at = join.node;
  for (std::uint32_t hop = 0; hop < join.hops; ++hop) {
    const auto upstream = context.transit.paths().upstream(at, join.flow, join.plane);
    if (!upstream) break;
    const Port& port = plant.processes[at].ports[*upstream];
    const Impairment& down = inbound(plant, port);
    Nanos subscribed = joined + worst_delay(outbound(plant, port)) + timing::kPerHop;
    const Nanos told = context.transit.between(sender, port.peer).value_or(subscribed) + timing::kPerHop;
    const bool overtakes = told + kWorthAnOffer <= subscribed;
    const bool starts = (join.hurried ? overtakes : told + kWorthAStart <= subscribed) &&
                        plant.processes[port.peer].role == Role::router;
    if (starts) start(port.peer);
    const Nanos next_joined = starts ? told : subscribed;
    if (overtakes) {
      overtake(port);
      const Nanos heard = joined + kOfferGuard + context.lateness.of_node(context.steady(), at).own();
      const Nanos wait = std::max(heard - down.delay - context.transit.at_least(sender, port.peer), 0ns);
      if (told + wait + kWorthAnOffer <= subscribed) {
        offer(port, wait, hop);
        subscribed = told + wait;
      }
    }
    way_back += worst_delay(down) + timing::kPerHop;
    ready = std::max(ready, subscribed + way_back);
    joined = next_joined;
    at = port.peer;
    if (!join.hurried && context.standby.is_flowing(at, join.flow, join.plane)) break;
  }
  return ready;
}

Nanos time_saved(Context& context, ProcessId sender, const RouteRequest& route) {
  const ProcessId node = context.plant.destinations[route.destination].node;
  const Nanos hint = context.transit.between(sender, node).value_or(0ns);
  Nanos without = hint;
  Nanos with = hint;
  for (const FlowId flow : route.flows) {
    if (!is_flow(flow)) continue;
    const auto fetch = fetch_of(context, route, flow);
    if (!fetch) continue;
    without = std::max(without, hint + time_for(*fetch));
    with =
        std::max(with, follow(
                           context, sender, {node, flow, fetch->plane, fetch->hops, fetch->hurried},
                           [](ProcessId) {}, [](const Port&, Nanos, std::uint32_t) {}, [](const Port&) {}));
  }
  return std::max(without - with, 0ns);
}

void add_flow(auto& message, const Join& join) {
  join.plane == Plane::red ? message.add_red(join.flow) : message.add_blue(join.flow);
}

pb::HeadStart::Offer& offer_on(pb::HeadStart& start, PortId port, Nanos wait) {
  for (pb::HeadStart::Offer& offer : *start.mutable_offers()) {
    if (offer.port() == port && offer.wait() == wait.count()) return offer;
  }
  pb::HeadStart::Offer& offer = *start.add_offers();
  offer.set_port(port);
  offer.set_wait(wait.count());
  return offer;
}

}  // namespace

void send_head_starts(Context& context, const SalvoRequest& request, const Plan& plan, PlantTime not_before) {
  std::map<ProcessId, pb::Control> messages;
  PlantTime captured = PlantTime::max();
  // A far leader may know that a flow is about to stop playing, and then counts on its head start.
  const auto leader = context.log->leader();
  const bool doubts = leader && context.transit.are_far_apart(context.self, *leader);
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (doubts ? plan.result.routes[i].state != TakeState::accepted : !gets_head_start(plan, i)) continue;
    const Destination& destination = context.plant.destinations[request.routes[i].destination];
    captured = std::min(captured, frame_start(first_due(destination, not_before), destination.rate));
    for (const FlowId flow : request.routes[i].flows) {
      for (const Plane plane : kPlanes) {
        if (!is_flow(flow) || !destination.planes.has(plane)) continue;
        const Join join{destination.node, flow, plane};
        follow(
            context, context.self, join,
            [&](ProcessId router) { add_flow(*messages[router].mutable_head_start(), join); },
            [&](const Port& port, Nanos wait, std::uint32_t hop) {
              const auto fetch = fetch_of(context, request.routes[i], flow);
              if (!fetch || (hop >= fetch->hops && !doubts)) return;  // it plays on this side of that link
              add_flow(offer_on(*messages[port.peer].mutable_head_start(), port.peer_port, wait), join);
            },
            [&](const Port& port) {
              const auto fetch = fetch_of(context, request.routes[i], flow);
              if (!fetch || !fetch->hurried) return;
              pb::HeadStart::Hurry& hurry = *messages[port.peer].mutable_head_start()->add_hurries();
              hurry.set_port(port.peer_port);
              hurry.set_flow(flow);
              hurry.set_blue(plane == Plane::blue);
              hurry.set_rate_num(destination.rate.num);
              hurry.set_rate_den(destination.rate.den);
              hurry.set_two_clocks(on_two_clocks(context, request.routes[i]));
            });
      }
    }
  }
  for (auto& [process, message] : messages) {
    message.mutable_head_start()->set_captured_from(epoch_ns(captured));
    context.channel.send(process, message);
  }
}

Nanos time_for_media(Context& context, ProcessId sender, const SalvoRequest& request, const Plan& plan) {
  std::vector<std::pair<Nanos, std::size_t>> unaided;  // the time with no head start, and the route
  Nanos latest{0};
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    const ProcessId node = context.plant.destinations[request.routes[i].destination].node;
    const Nanos time = context.transit.between(sender, node).value_or(0ns) + plan.fetch[i];
    if (time <= latest) continue;
    if (gets_head_start(plan, i) && plan.fetch[i] > 0ns && !plan.moving) {
      unaided.emplace_back(time, i);
    } else {
      latest = time;
    }
  }
  std::ranges::sort(unaided, std::greater{});
  for (const auto& [time, route] : unaided) {
    if (time <= latest) break;
    latest = std::max(latest, time - time_saved(context, sender, request.routes[route]));
  }
  return latest;
}

}  // namespace fabric::registry
