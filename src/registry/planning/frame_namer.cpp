#include "registry/planning/frame_namer.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "plant/describe.h"
#include "registry/planning/head_start.h"

namespace fabric::registry {
namespace {

constexpr int kFramesForASlowNode = 2;

}  // namespace

std::string FrameNamer::name_frame(const SalvoRequest& request, std::optional<Hinted> earlier, Plan& plan) {
  const Hinted hinted = earlier.value_or(Hinted{context_.self, context_.time()});
  Parties parties = parties_to(request, plan);
  const Steps steps = time_steps(request, plan, parties, hinted);
  const FrameNumber earliest = earliest_frame(request, plan, parties, steps);
  const FrameNumber frame = request.frame.value_or(earliest);
  if (frame < earliest) {
    return fmt::format("frame {} is too soon: the earliest that every destination can make is {}",
                       frame.value, earliest.value);
  }
  const PlantTime time = frame_start(frame, plant_.house_rate);
  plan.result.frame = frame;
  plan.result.time = time;
  name_routes(plan, parties);
  if (parties.empty()) return {};

  const auto [cut, last_cut] = first_and_last_cut(parties, frame);
  const bool held_back = steps.hintable && last_cut <= hinted.at + timing::kHintWait;
  const bool hints = steps.hintable && (held_back || cut < steps.unhinted);
  plan.needs_hint = hints && !earlier;
  plan.reach_by = cut - (held_back ? timing::kLastChance : hints ? steps.write_ahead : steps.notice);
  if (hints && hinted.by == context_.self && steps.routes > 1 && plant_.replicas.size() > 1)
    plan.hints_by = cut - (std::max(steps.media, steps.held_back) - hinted.at);
  if (request.frame) return {};
  plan.forecast.set_routes(steps.routes);
  plan.forecast.set_entry_at(epoch_ns(steps.entry));
  // Media with time to spare would only blur the measure of that which has none.
  if (steps.media + steps.media_margin.safe > steps.entry) plan.forecast.set_media_at(epoch_ns(steps.media));
  return {};
}

FrameNamer::Parties FrameNamer::parties_to(const SalvoRequest& request, const Plan& plan) const {
  Parties parties;
  for (std::size_t i = 0; i < plan.fetch.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    const Destination& destination = plant_.destinations[route.destination];
    Party& party = parties[destination.node];
    const auto alike = [&](const Destination* other) {
      return other->rate == destination.rate && other->link_offset == destination.link_offset;
    };
    if (std::ranges::none_of(party.grids, alike)) party.grids.push_back(&destination);
    party.fetch = std::max(party.fetch, plan.fetch[i]);
    ++party.routes;
    if (!request.frame) party.in_order = std::max(party.in_order, after_earlier_takes(route.destination));
  }
  if (parties.empty()) return parties;
  Nanos least = Nanos::max();
  for (auto& [node, party] : parties) {
    party.slowness = context_.lateness.of_node(context_.steady(), node);
    least = std::min(least, party.slowness.own());
  }
  // A node that is left behind is sure to fail, so one that will probably make it is waited for.
  const Nanos most = least + kFramesForASlowNode * frame_period(plant_.house_rate);
  for (auto& [node, party] : parties) {
    const Slowness& slow = party.slowness;
    party.left_behind = !request.require_all && !request.frame && slow.usual() > most;
    party.allowance = std::max(slow.own(), std::min(slow.lag, most));
    if (!party.left_behind && !request.require_all) party.allowance = std::min(party.allowance, most);
  }
  return parties;
}

FrameNamer::Steps FrameNamer::time_steps(const SalvoRequest& request, const Plan& plan,
                                         const Parties& parties, Hinted hinted) {
  Steps steps{.hinted = hinted};
  if (parties.empty()) return steps;
  std::vector<ProcessId> nodes;
  for (const auto& [node, party] : parties) {
    nodes.push_back(node);
    steps.routes += party.routes;
    if (party.left_behind) continue;
    const Nanos ahead = party.slowness.write_ahead;
    const PlantTime hint = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns);
    steps.held_back = std::max(steps.held_back, hint + ahead);
    steps.write_ahead = std::max(steps.write_ahead, ahead);
    steps.notice = std::max({steps.notice, ahead, party.fetch + timing::kLastChance});
  }
  steps.entry = entry_arrival(nodes);
  set_margins(request, plan, parties, steps);

  steps.unhinted = steps.entry + steps.notice + std::max(steps.entry_margin.safe, steps.media_margin.safe);
  steps.hintable = request.routes.size() <= timing::kMostHinted &&
                   steps.entry + steps.entry_margin.safe < hinted.at + timing::kHintLife;
  steps.media = steps.hintable ? hinted.at + time_for_media(context_, hinted.by, request, plan)
                               : steps.entry + steps.notice;
  return steps;
}

// Media that has a second plane goes round a router that stalls.
void FrameNamer::set_margins(const SalvoRequest& request, const Plan& plan, const Parties& parties,
                             Steps& steps) {
  const Nanos frame = frame_period(plant_.house_rate);
  std::vector<Nanos> stalls;
  ++weighings_;
  weighed_.resize(plant_.processes.size());
  const auto weigh = [&](ProcessId process) {
    if (std::exchange(weighed_[process], weighings_) == weighings_) return;
    for (const Nanos stall : context_.lateness.stalls(context_.steady(), process))
      stalls.push_back(std::min(stall, kFramesForASlowNode * frame));
  };
  const auto margin = [&](Step step, Nanos least) {
    Margin found =
        margin_for(context_.lateness.of_salvos(context_.steady(), step, steps.routes), stalls, frame);
    found.typical = std::max(found.typical, 0ns);
    // A frame that was asked for is refused only if it is likely to be missed.
    found.safe = std::max(request.frame ? found.typical : found.safe, least);
    return found;
  };

  weigh(context_.self);
  for (const auto& [node, party] : parties) {
    if (!party.left_behind) weigh(node);
  }
  steps.entry_margin = margin(Step::entry, std::max(timing::push_noise(steps.routes), timing::kLastChance));

  weigh(steps.hinted.by);
  for (std::size_t i = 0; i < plan.fetch.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted || plan.fetch[i] == 0ns) continue;
    const Destination& destination = plant_.destinations[request.routes[i].destination];
    for (const FlowId flow : request.routes[i].flows) {
      if (!is_flow(flow)) continue;
      weigh(plant_.flows[flow].node);
      if (destination.planes.red && destination.planes.blue) continue;
      const Plane plane = destination.planes.red ? Plane::red : Plane::blue;
      for (const Port& port : context_.transit.paths().path(destination.node, flow, plane)) weigh(port.peer);
    }
  }
  steps.media_margin = margin(Step::media, 0ns);
  steps.media_margin.safe += timing::kLastChance;
}

FrameNumber FrameNamer::earliest_frame(const SalvoRequest& request, const Plan& plan, Parties& parties,
                                       const Steps& steps) {
  const Rate house = plant_.house_rate;
  const auto frame_from = [&](PlantTime time) { return frame_at(time - 1ns, house) + 1; };
  if (parties.empty()) {
    const bool is_setting = std::ranges::none_of(plan.result.routes, stands, &RouteResult::state);
    return frame_from(std::max(plan.relayable, is_setting ? earliest_setting() : PlantTime{}));
  }

  const PlantTime entry = steps.entry + steps.entry_margin.safe;
  // The replica that hinted may have known less of what plays, and expected a later frame.
  const PlantTime fetched_for = request.frame ? PlantTime{} : steps.hinted.not_before;
  const auto when_all_can = [&](PlantTime ready) {
    const Nanos in_hand = steps.entry_margin.safe - steps.entry_margin.typical;
    PlantTime all = std::max(plan.relayable, context_.time() + 1ns);
    for (auto& [node, party] : parties) {
      const Slowness& slow = party.slowness;
      const Nanos extra = std::max(slow.delay, request.frame ? 0ns : party.allowance - in_hand);
      const Nanos ahead = std::max(slow.write_ahead - steps.write_ahead, 0ns);
      party.ready = std::max({ready + extra + ahead, party.in_order, fetched_for});
      all = std::max(all, party.in_order);
      if (party.left_behind) continue;
      // A destination waits for its own next frame, so the instant need only follow the one before that.
      // Settings take effect at the instant itself.
      if (!request.settings.empty()) all = std::max(all, party.ready);
      for (const Destination* grid : party.grids)
        all = std::max(all, due_at(*grid, first_due(*grid, party.ready) - 1) + 1ns);
    }
    return frame_from(all);
  };
  if (!steps.hintable) return when_all_can(steps.unhinted);

  const PlantTime hinted = std::max({entry + timing::kLastChance, steps.media + steps.media_margin.safe,
                                     steps.held_back + steps.entry_margin.safe});
  const FrameNumber frame = when_all_can(hinted);
  if (first_and_last_cut(parties, request.frame.value_or(frame)).second <=
      steps.hinted.at + timing::kHintWait)
    return frame;
  return when_all_can(std::max(hinted, entry + steps.write_ahead));
}

std::pair<PlantTime, PlantTime> FrameNamer::first_and_last_cut(const Parties& parties,
                                                               FrameNumber frame) const {
  std::pair cuts{PlantTime::max(), PlantTime{}};
  for (const auto& [node, party] : parties) {
    for (const Destination* grid : party.grids) {
      const PlantTime due = due_at(*grid, first_due(*grid, frame_start(frame, plant_.house_rate)));
      cuts = {std::min(cuts.first, due), std::max(cuts.second, due)};
    }
  }
  return cuts;
}

void FrameNamer::name_routes(Plan& plan, const Parties& parties) const {
  for (RouteResult& route : plan.result.routes) {
    if (route.state == TakeState::relayed) route.frame = plan.result.frame;
    if (route.state != TakeState::accepted && route.state != TakeState::kept) continue;
    const Destination& destination = plant_.destinations[route.destination];
    route.frame = first_due(destination, plan.result.time);
    if (route.state != TakeState::accepted) continue;
    const Party& party = parties.at(destination.node);
    const FrameNumber own = first_due(destination, party.ready);
    if (!party.left_behind || own <= route.frame) continue;
    route.frame = own;
    route.renamed = true;
    route.reason +=
        fmt::format("{}it cuts later than the rest: its node, \"{}\", is running {} behind",
                    route.reason.empty() ? "" : "; ", plant_.processes[destination.node].name,
                    describe_ms(std::chrono::round<std::chrono::milliseconds>(party.slowness.own())));
  }
}

PlantTime FrameNamer::entry_arrival(std::span<const ProcessId> nodes) {
  return context_.time() + context_.transit.entry(context_.self, nodes) + overrun_;
}

PlantTime FrameNamer::earliest(std::span<const DestinationId> destinations) {
  std::vector<ProcessId> nodes;
  for (DestinationId destination : destinations) nodes.push_back(plant_.destinations[destination].node);
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  Nanos slowest = kWriteAhead;
  for (const ProcessId node : nodes) {
    const Slowness slowness = context_.lateness.of_node(context_.steady(), node);
    slowest = std::max(slowest, slowness.write_ahead + slowness.own());
  }
  const Margin margin = context_.lateness.of_salvos(context_.steady(), Step::entry, destinations.size());
  return entry_arrival(nodes) + slowest + std::max(margin.safe, timing::noise(destinations.size()));
}

PlantTime FrameNamer::earliest_setting() {
  std::vector<ProcessId> nodes;
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    if (plant_.processes[id].role == Role::node) nodes.push_back(id);
  }
  return entry_arrival(nodes) +
         std::max(context_.lateness.of_salvos(context_.steady(), Step::entry, 1).safe, timing::kNoise);
}

PlantTime FrameNamer::after_earlier_takes(DestinationId destination) const {
  PlantTime after = last_at_once_[destination];
  for (const Take& take : context_.state.timeline(destination).takes) {
    if (take.immediate)
      after = std::max(after, due_at(plant_.destinations[destination], take.place - 1) + 1ns);
  }
  return after;
}

void FrameNamer::note_proposed(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    context_.reservations.expect_take(route.destination, request.routes[i].flows);
    if (!request.frame) last_at_once_[route.destination] = plan.result.time;
  }
}

// One stall delays every entry that is under way, so commits that overlap count as one.
void FrameNamer::note_commit(SteadyTime proposed) {
  if (proposed < last_commit_ || !context_.log->leading()) return;
  last_commit_ = context_.steady();
  const Nanos time = last_commit_ - proposed;
  overruns_[commits_++ % overruns_.size()] = std::max(time - context_.transit.commit(context_.self), 0ns);
  auto sorted = overruns_;
  std::ranges::sort(sorted);
  overrun_ = sorted[sorted.size() / 2];
}

}  // namespace fabric::registry
