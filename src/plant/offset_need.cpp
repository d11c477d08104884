#include "plant/offset_need.h"

#include <fmt/format.h>

#include <cassert>
#include <cmath>

#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// Random loss can beat any offset. This is how often one flow may lose a frame to one link.
constexpr double kSecondsBetweenLostFrames = 3600;

constexpr Nanos kLateWakeUp = 2ms;    // as a hurried route keeps in hand
constexpr Nanos kAskingPeriod = 4ms;  // a node that is mending looks for gaps this often,
constexpr int kAsksInAnOffset = 10;   // and asks again at least this many times in a link offset

// A link of a path that loses packets. The process before it has them, and answers the node.
struct LossyHop {
  Nanos round_trip{0};  // from the node
  int asks = 0;         // until one has been answered
  Nanos burst{0};       // the longest to allow for
};

std::vector<LossyHop> lossy_hops(const Plant& plant, const Paths& paths, const Format& format,
                                 std::span<const Port> path) {
  const double packets =
      kSecondsBetweenLostFrames *
      static_cast<double>(packets_per_frame(format) * whole_frames_per_second(format.rate));
  std::vector<LossyHop> hops;
  double answered = 1;  // the share of requests that get this far, and whose answers get back
  for (std::size_t hop = 0; hop < path.size(); ++hop) {
    const WayFigures& in = paths.figures_in(path[hop]);
    // Little goes the other way, so loss there is slow to show. It is taken to be no less.
    answered *= (1 - in.loss()) * (1 - std::max(in.loss(), paths.figures_out(path[hop]).loss()));
    const double losses = packets * in.loss();
    if (losses <= 1) continue;
    const double asks = std::log(losses) / -std::log1p(-std::max(answered, 0.01));
    // The longest of n bursts is about ln n times their mean.
    const double burst = std::chrono::duration<double>(in.burst).count();
    const double bursts = burst > 0 ? kSecondsBetweenLostFrames * in.loss() / burst : 0;
    hops.push_back({round_trip(plant, path.first(hop + 1)) + hop_time(plant) * static_cast<int>(hop + 1),
                    static_cast<int>(std::ceil(asks)),
                    std::chrono::duration_cast<Nanos>(in.burst * std::log1p(bursts))});
  }
  return hops;
}

// A node asks again before the answer is due, after a pause that grows with the link offset itself.
Nanos offset_to_repair(const LossyHop& hop, Nanos arrival, Nanos by_slots) {
  Nanos offset{0};
  for (Nanos before = -1s; offset - before > 100us && offset <= kLongestLinkOffset;) {
    const Nanos pause = std::min(hop.round_trip / 2, offset / kAsksInAnOffset) + kAskingPeriod;
    const Nanos repair = hop.burst + (hop.asks - 1) * pause + hop.round_trip + kLateWakeUp;
    // A route that cannot wait for slots is hurried, but only so as to leave half of its slack.
    before = std::exchange(offset, std::min(by_slots + repair, arrival + 2 * repair));
  }
  return offset;
}

// What is measured beyond the file's figure, which is part of the transit.
Nanos extra_jitter(const Plant& plant, const Paths& paths, const Port& port) {
  return std::max(paths.figures_in(port).jitter - inbound(plant, port).spread, 0ns);
}

bool takes_the_same(const Destination& a, const Destination& b) {
  return a.rate == b.rate && a.planes == b.planes &&
         std::ranges::equal(a.levels, b.levels, {}, &Level::format, &Level::format) &&
         std::ranges::equal(a.levels, b.levels, {}, &Level::pick, &Level::pick);
}

OffsetNeed greater_need(const OffsetNeed& a, const OffsetNeed& b) {
  return b.link_offset > a.link_offset ? b : a;
}

}  // namespace

OffsetNeeds::OffsetNeeds(const Plant& plant, const Measurements& measured, std::vector<Nanos> stalls)
    : plant_(plant), paths_(plant), stalls_(std::move(stalls)) {
  paths_.set_measurements(measured);
}

OffsetNeed need_on_path(const Plant& plant, const Paths& paths, std::span<const Nanos> stalls,
                        const Destination& destination, FlowId flow, Plane plane, bool two_clocks,
                        std::span<const Port> path) {
  const auto stall_of = [&](ProcessId process) { return process < stalls.size() ? stalls[process] : 0ns; };
  const Flow& spec = plant.flows[flow];
  const Nanos lean = path.empty() ? lean_between(paths, flow, spec.node) : 0ns;
  Nanos sent = sent_after_end(spec.format, destination.rate);
  if (two_clocks && spec.format.essence != Essence::data)
    sent = std::max(sent,
                    confirmation_sent(plant, spec, destination.rate, spec.format.essence == Essence::audio));
  Nanos jitter{0};
  Nanos stall = stall_of(destination.node);  // they seldom coincide, so only the longest counts
  double kept = 1;
  for (const Port& port : path) {
    jitter += extra_jitter(plant, paths, port);
    stall = std::max(stall, stall_of(port.peer));
    kept *= 1 - paths.figures_in(port).loss();
  }
  const Nanos arrival = std::max(sent + live_transit(plant, flow, path) + lean + jitter, 0ns);
  Nanos offset = arrival + kLateWakeUp;
  for (const LossyHop& hop : lossy_hops(plant, paths, spec.format, path)) {
    // A gap shows when the next slot comes.
    const Nanos by_slots =
        slot_arrival(plant, flow, destination.rate, two_clocks, path) + jitter + plant.tick;
    offset = std::max(offset, offset_to_repair(hop, arrival, by_slots));
  }
  return {
      std::chrono::ceil<std::chrono::milliseconds>(offset + stall), flow, plane, arrival, 1 - kept, stall};
}

OffsetNeed OffsetNeeds::of_flow(const Destination& destination, FlowId flow, bool two_clocks) {
  OffsetNeed most;
  for (const Plane plane : kPlanes) {
    if (!destination.planes.has(plane)) continue;
    const auto [known, is_new] =
        ways_.try_emplace({destination.node, flow, plane, frame_period(destination.rate), two_clocks});
    if (is_new) {
      const std::vector<Port> path = paths_.path(destination.node, flow, plane);
      if (!path.empty() || paths_.origin(flow) == destination.node)
        known->second = on_path(destination, flow, plane, two_clocks, path);
    }
    most = greater_need(most, known->second);
  }
  return most;
}

OffsetNeed OffsetNeeds::of_route(const Destination& destination, std::span<const FlowId> route) {
  std::optional<ProcessId> clock;
  bool two_clocks = false;
  for (const FlowId flow : route) {
    if (!plant_.has_flow(flow)) continue;
    two_clocks |=
        std::exchange(clock, paths_.origin(flow)).value_or(paths_.origin(flow)) != paths_.origin(flow);
  }
  OffsetNeed most;
  for (const FlowId flow : route) {
    if (plant_.has_flow(flow)) most = greater_need(most, of_flow(destination, whole_flow(flow), two_clocks));
  }
  return most;
}

OffsetNeeds::Audience& OffsetNeeds::audience_of(const Destination& destination) {
  for (Audience& known : audiences_) {
    if (takes_the_same(*known.model, destination)) return known;
  }
  Audience& audience = audiences_.emplace_back(Audience{&destination});
  for (const Process& node : plant_.processes) {
    const std::size_t first = audience.kinds.size();
    for (const FlowId flow : node.flows) {
      const auto takes = [&](const Level& level) { return can_play(plant_, flow, level); };
      const auto alike = [&](const Kind& kind) { return plant_.flows[kind.flow] == plant_.flows[flow]; };
      if (std::ranges::any_of(destination.levels, takes) &&
          std::ranges::none_of(std::span(audience.kinds).subspan(first), alike))
        audience.kinds.push_back({flow});
    }
    audience.two_clocks |= first > 0 && audience.kinds.size() > first && destination.has_several_levels();
  }
  for (Kind& kind : audience.kinds)
    kind.sent = on_path(destination, kind.flow, Plane::red, audience.two_clocks, {}).arrival;
  return audience;
}

// Loss is summed as if it were a time.
Nanos OffsetNeeds::cost_of(const Port& inlet, Worst by) const {
  if (by == Worst::loss) return Nanos{paths_.figures_in(inlet).loss_ppm};
  return worst_delay(inbound(plant_, inlet)) + hop_time(plant_) + extra_jitter(plant_, paths_, inlet) +
         stall_of(inlet.peer);
}

const OffsetNeeds::Costs& OffsetNeeds::costs_from(ProcessId origin, Plane plane, Worst by) {
  costs_.resize(4 * plant_.processes.size());
  Costs& costs = costs_[4 * origin + 2 * static_cast<unsigned>(by) + static_cast<unsigned>(plane)];
  if (costs.empty())
    costs = paths_.slowest_from(origin, plane, [&](const Port& inlet) { return cost_of(inlet, by); });
  return costs;
}

std::vector<Port> OffsetNeeds::worst_path(ProcessId at, ProcessId origin, Plane plane, Worst by) {
  const Costs& costs = costs_from(origin, plane, by);
  std::vector<Port> path;
  for (; at != origin; at = path.back().peer) {
    const std::vector<Port>& ports = plant_.processes[at].ports;
    const auto worst = std::ranges::find_if(ports, [&](const Port& port) {
      return paths_.leads_closer(at, port, plane, paths_.hops_to(origin, plane)) &&
             costs[port.peer].value_or(0ns) + cost_of(paths_.inlet(at, port), by) == costs[at];
    });
    assert(worst != ports.end());
    path.push_back(paths_.inlet(at, *worst));
  }
  return path;
}

// Flows of a kind differ only in which of several equal paths they take, so the slowest and the lossiest of
// those stand for them all.
OffsetNeed OffsetNeeds::of_reach(const Destination& destination) {
  Audience& audience = audience_of(destination);
  const ProcessId node = destination.node;
  if (const auto known = audience.needs.find(node); known != audience.needs.end()) return known->second;
  OffsetNeed most;
  for (const Kind& kind : audience.kinds) {
    const ProcessId origin = paths_.origin(kind.flow);
    if (!plant_.flows[kind.flow].via.empty()) {
      most = greater_need(most, of_flow(destination, kind.flow, audience.two_clocks));
      continue;
    }
    for (const Plane plane : kPlanes) {
      const std::optional<Nanos> slowest = costs_from(origin, plane, Worst::time)[node];
      if (!slowest || !destination.planes.has(plane)) continue;
      const auto consider = [&](Worst by) {
        most = greater_need(most, on_path(destination, kind.flow, plane, audience.two_clocks,
                                          worst_path(node, origin, plane, by)));
      };
      const bool loses = costs_from(origin, plane, Worst::loss)[node] > 0ns;
      if (loses || kind.sent + *slowest + kLateWakeUp + stall_of(node) > most.link_offset)
        consider(Worst::time);
      if (loses) consider(Worst::loss);
    }
  }
  return audience.needs[node] = most;
}

Paths with_stated_loss(const Plant& plant, Paths paths) {
  for (std::size_t way = 0; way < 2 * plant.links.size(); ++way) {
    const Link::Injected& stated = plant.links[way / 2].injected;
    WayFigures figures = paths.measurements().ways[way];
    figures.loss_ppm = static_cast<std::int32_t>((way % 2 == 0 ? stated.a_to_b : stated.b_to_a).loss * 1e6);
    paths.set_figures(way, figures);
  }
  return paths;
}

std::string describe(const Plant& plant, const OffsetNeed& need) {
  const Nanos arrival = std::chrono::ceil<std::chrono::milliseconds>(need.arrival);
  std::string purpose = need.loss > 0 ? fmt::format("to repair its {:.2g}% loss", 100 * need.loss) : "";
  if (need.stall > 0ns)
    purpose += fmt::format("{}for stalls of {}", purpose.empty() ? "" : " and ",
                           describe_ms(std::chrono::ceil<std::chrono::milliseconds>(need.stall)));
  return fmt::format("with only the {} plane, {} takes {} to come, and {} more {}",
                     need.plane == Plane::red ? "red" : "blue", describe_flow(plant, need.flow),
                     describe_ms(arrival), describe_ms(need.link_offset - arrival),
                     purpose.empty() ? "is kept in hand" : purpose);
}

}  // namespace fabric
