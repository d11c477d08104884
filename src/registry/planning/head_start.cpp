#include "registry/planning/head_start.h"

#include <map>

#include "control/timing.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

using Hop = Transit::Hop;

bool stalls(const Context& context, ProcessId node) {
  return context.lateness.stalled(context.steady(), node) > 0ns;
}

// A shorter fetch ends before the frame could be written anyway, unless its node is held up.
bool gets_head_start(const Context& context, const SalvoRequest& request, const Plan& plan,
                     std::size_t route) {
  return plan.result.routes[route].state == TakeState::accepted && !plan.rushed &&
         (plan.roomy || plan.fetch[route] > kWriteAhead ||
          (plan.fetch[route] > 0ns &&
           stalls(context, context.plant.destinations[request.routes[route].destination].node)));
}

struct Join {
  ProcessId node = 0;
  FlowId flow = kNoFlow;
  Plane plane = Plane::red;
  std::uint32_t hops = ~0U;  // to where the flow plays
  bool hurried = false;
  bool stalls = false;    // its node does, so its router joins for it
  bool pressing = false;  // it has furthest to come, so past a long link even one hop is worth saving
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
  const std::vector<Transit::Times>& reported = context.transit.from(sender);
  Nanos joined = reported[join.node].most.value_or(0ns);
  Nanos ready = joined;
  Nanos way_back{0};
  ProcessId at = join.node;
  for (std::uint32_t hop = 0; hop < join.hops; ++hop) {
    const auto upstream = context.transit.paths().upstream(at, join.flow, join.plane);
    if (!upstream) break;
    const Hop& port = context.transit.hop(at, *upstream);
    Nanos subscribed = joined + port.up + timing::kPerHop;
    const Nanos told = reported[port.peer].most.value_or(subscribed) + timing::kPerHop;
    const bool overtakes = told + timing::kWorthAnOffer <= subscribed;
    const Nanos worth =
        join.pressing && way_back + port.down > timing::kWorthAStart ? timing::kPerHop : timing::kWorthAStart;
    const bool starts = (join.hurried ? overtakes : told + worth <= subscribed) && port.to_router;
    if (starts || (hop == 0 && join.stalls && port.to_router)) start(port.peer);
    const Nanos next_joined = starts ? told : subscribed;
    if (overtakes) {
      overtake(port);
      const Nanos heard = joined + timing::kOfferGuard + context.lateness.of_node(context.steady(), at).own();
      const Nanos wait = std::max(heard - port.least_down - reported[port.peer].least, 0ns);
      if (told + wait + timing::kWorthAnOffer <= subscribed) {
        offer(port, wait, hop);
        subscribed = told + wait;
      }
    }
    way_back += port.down + timing::kPerHop;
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
  for (const FlowId flow : whole_flows(route.flows)) {
    if (!is_flow(flow)) continue;
    const auto fetch = fetch_of(context, route, flow);
    if (!fetch) continue;
    without = std::max(without, hint + time_for(*fetch));
    with = std::max(with, follow(
                              context, sender, {node, flow, fetch->plane, fetch->hops, fetch->hurried},
                              [](ProcessId) {}, [](const Hop&, Nanos, std::uint32_t) {}, [](const Hop&) {}));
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

// One flow of one route.
struct Need {
  const RouteRequest* route = nullptr;
  FlowId flow = kNoFlow;
  Nanos distance{0};  // from this replica to its source
  ProcessId node = 0;
};

class Words {
 public:
  Words(Context& context, PlantTime captured, bool doubts)
      : context_(context), captured_(captured), doubts_(doubts) {}

  void send(std::span<const Need> needs, bool pressing) {
    for (const Need& need : needs) {
      const Destination& destination = context_.plant.destinations[need.route->destination];
      Join join{.node = need.node, .flow = need.flow, .pressing = pressing};
      join.stalls = stalls(context_, join.node);
      const bool busy =
          context_.io.cpu_share() > kBusyShare || context_.transit.paths().strain(join.node) >= Strain::full;
      const auto only = busy ? fetch_of(context_, *need.route, need.flow) : std::nullopt;
      for (const Plane plane : kPlanes) {
        join.plane = plane;
        if (destination.planes.has(plane) && (!only || only->plane == plane)) add(*need.route, join);
      }
    }
    for (auto& [process, message] : std::exchange(messages_, {})) {
      message.mutable_head_start()->set_captured_from(epoch_ns(captured_));
      context_.channel.send(process, message);
    }
  }

 private:
  pb::HeadStart& to(ProcessId process) { return *messages_[process].mutable_head_start(); }

  void add(const RouteRequest& route, const Join& join) {
    const auto start = [&](ProcessId router) { add_flow(to(router), join); };
    const auto offer = [&](const Hop& port, Nanos wait, std::uint32_t hop) {
      const auto fetch = fetch_of(context_, route, join.flow);
      if (!fetch || (hop >= fetch->hops && !doubts_)) return;  // it plays on this side of that link
      add_flow(offer_on(to(port.peer), port.peer_port, wait), join);
    };
    const auto overtake = [&](const Hop& port) {
      const auto fetch = fetch_of(context_, route, join.flow);
      if (!fetch || !fetch->hurried) return;
      const Rate rate = context_.plant.destinations[route.destination].rate;
      pb::HeadStart::Hurry& hurry = *to(port.peer).add_hurries();
      hurry.set_port(port.peer_port);
      hurry.set_flow(join.flow);
      hurry.set_blue(join.plane == Plane::blue);
      hurry.set_rate_num(rate.num);
      hurry.set_rate_den(rate.den);
      hurry.set_two_clocks(on_two_clocks(context_, route));
    };
    follow(context_, context_.self, join, start, offer, overtake);
  }

  Context& context_;
  PlantTime captured_;
  bool doubts_;
  std::map<ProcessId, pb::Control> messages_;
};

}  // namespace

bool joins_at_once(const Context& context, const SalvoRequest& request) {
  return !request.frame ||
         *request.frame <= frame_at(context.time() + timing::kHintLife, context.plant.house_rate);
}

void send_head_starts(Context& context, const SalvoRequest& request, const Plan& plan, PlantTime not_before) {
  // A far leader may know that a flow is about to stop playing, and then counts on its head start.
  const auto leader = context.log->leader();
  const bool doubts = leader && context.transit.are_far_apart(context.self, *leader);
  const std::vector<Transit::Times>& reported = context.transit.from(context.self);
  std::vector<Need> needs;
  PlantTime captured = PlantTime::max();
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (doubts ? plan.result.routes[i].state != TakeState::accepted
               : !gets_head_start(context, request, plan, i))
      continue;
    const Destination& destination = context.plant.destinations[request.routes[i].destination];
    captured = std::min(captured, frame_start(first_due(destination, not_before), destination.rate));
    for (const FlowId flow : request.routes[i].flows) {
      if (!is_flow(flow)) continue;
      const Nanos distance = reported[context.transit.paths().origin(flow)].most.value_or(0ns);
      for (const ProcessId node : destination.nodes())
        needs.push_back({&request.routes[i], whole_flow(flow), distance, node});
    }
  }
  if (needs.empty()) return;

  // The farthest sources' words leave before the rest are worked out.
  const Nanos far = std::ranges::max(needs, {}, &Need::distance).distance - timing::kWorthAStart;
  const auto rest =
      std::partition(needs.begin(), needs.end(), [&](const Need& need) { return need.distance >= far; });
  Words words(context, captured, doubts);
  words.send({needs.begin(), rest}, true);
  words.send({rest, needs.end()}, false);
}

Nanos time_for_media(Context& context, ProcessId sender, const SalvoRequest& request, const Plan& plan) {
  struct Aided {
    std::array<Nanos, 3> times;  // with no head start; of the hint; of the word to its farthest source
    std::size_t route = 0;
  };
  const std::vector<Transit::Times>& reported = context.transit.from(sender);
  std::vector<Aided> aided;
  Nanos latest{0};
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    const ProcessId node = context.plant.destinations[request.routes[i].destination].node;
    const Nanos hint = reported[node].most.value_or(0ns);
    const Nanos time = hint + plan.fetch[i];
    if (time <= latest) continue;
    if (gets_head_start(context, request, plan, i) && plan.fetch[i] > 0ns && !plan.moving) {
      Nanos to_source{0};
      for (const FlowId flow : request.routes[i].flows) {
        if (is_flow(flow))
          to_source = std::max(to_source, reported[context.transit.paths().origin(flow)].most.value_or(0ns));
      }
      aided.push_back({{time, hint, to_source}, i});
    } else {
      latest = time;
    }
  }
  // Routes that are alike in all three times gain alike, so a few stand for the rest.
  constexpr std::size_t kFew = 4;
  std::ranges::sort(aided, std::greater{}, &Aided::times);
  for (std::size_t i = 0; i < aided.size() && aided[i].times.front() > latest; ++i) {
    if (i >= kFew && aided[i].times == aided[i - kFew].times) continue;
    latest = std::max(latest,
                      aided[i].times.front() - time_saved(context, sender, request.routes[aided[i].route]));
  }
  return latest;
}

}  // namespace fabric::registry
