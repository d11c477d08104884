#include "registry/planning/cut_scheduler.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "plant/describe.h"
#include "registry/planning/head_start.h"

namespace fabric::registry {
namespace {

constexpr int kFramesForASlowNode = 2;

}  // namespace

std::string CutScheduler::name_frame(const SalvoRequest& request, std::optional<Hinted> earlier, Plan& plan) {
  const Hinted hinted = earlier.value_or(Hinted{context_.self, context_.time()});
  Parties parties = parties_to(request, plan, hinted);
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
  const bool keeps_its_turn =
      plan.crowding && joins_at_once(context_, request);  // or later hints would overtake it
  const bool hints = steps.hintable && (earlier || keeps_its_turn ||
                                        last_cut <= hinted.at + timing::kHintWait || cut < steps.unhinted);
  const bool held_back = hints && last_cut <= steps.held_until;
  plan.seconding = steps.routes > 1 && hinted.by != context_.self;
  plan.needs_hint = hints && (!earlier || plan.seconding);
  plan.reach_by = cut - (held_back ? timing::kLastChance : hints ? steps.write_ahead : steps.notice);
  if (hints && hinted.by == context_.self && steps.routes > 1 && plant_.replicas.size() > 1)
    plan.hints_by = hints_by(steps, cut);
  if (request.frame) return {};
  plan.forecast.set_routes(steps.routes);
  plan.forecast.set_entry_at(epoch_ns(steps.entry));
  if (hints) plan.forecast.set_hint_at(epoch_ns(steps.hint));
  // Media with time to spare would only blur the measure of that which has none.
  if (steps.media + steps.media_margin.safe > steps.entry) plan.forecast.set_media_at(epoch_ns(steps.media));
  return {};
}

CutScheduler::Parties CutScheduler::parties_to(const SalvoRequest& request, const Plan& plan,
                                               const Hinted& hinted) const {
  Parties parties;
  parties.reserve(std::min(plan.fetch.size(), plant_.processes.size()));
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
    const Nanos limit = party.left_behind || request.require_all ? Nanos::max() : most;
    party.extra = std::min(std::max(slow.delay, request.frame ? 0ns : std::min(slow.lag, most)), limit);
    // What comes during a stall waits to be read, and a head start has its media waiting at its router.
    const Nanos stalled = request.frame ? 0ns : std::min(slow.stalled, limit - party.extra);
    party.awake = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns) + stalled +
                  (plan.moving ? party.fetch : 0ns) + timing::kLastChance;
  }
  return parties;
}

CutScheduler::Steps CutScheduler::time_steps(const SalvoRequest& request, const Plan& plan,
                                             const Parties& parties, Hinted hinted) {
  Steps steps{.hinted = hinted};
  if (parties.empty()) return steps;
  std::vector<ProcessId> nodes;
  nodes.reserve(parties.size());
  for (const auto& [node, party] : parties) {
    nodes.push_back(node);
    steps.routes += party.routes;
    if (party.left_behind) continue;
    const Nanos ahead = party.slowness.write_ahead;
    const PlantTime hint = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns);
    steps.hint = std::max(steps.hint, hint);
    steps.held_back = std::max(steps.held_back, hint + ahead);
    steps.write_ahead = std::max(steps.write_ahead, ahead);
    steps.notice = std::max({steps.notice, ahead, party.fetch + timing::kLastChance});
  }
  const Transit::Entry way = context_.transit.entry(context_.self, nodes);
  steps.entry = context_.time() + way.soonest + overrun_ + (plan.flooded ? timing::kPushGather : 0ns);
  set_margins(request, plan, steps);
  // The second soonest push is needed only if a replica fails, so it has only the typical margin.
  Margin& margin = steps.entry_margin;
  margin.safe = std::max(
      margin.safe, way.assured - way.soonest + std::max(margin.typical, timing::push_noise(steps.routes)));
  // A replica vouches for several routes only with time in hand.
  if (steps.routes > 1) margin.safe += timing::kLastChance;

  const PlantTime joined = std::max(steps.entry, last_join(plan, parties));
  steps.unhinted = joined + steps.notice + std::max(margin.safe, steps.media_margin.safe);
  // This replica's own hints, which are still to leave, will be for the frame that it names.
  const PlantTime soonest = hinted.not_before == PlantTime{} ? PlantTime::max() - timing::kHintLife
                                                             : std::max(hinted.at, hinted.not_before);
  steps.held_until = soonest + timing::kHintWait;
  steps.hintable = !plan.hintless && request.routes.size() <= timing::kMostHinted &&
                   steps.entry + steps.entry_margin.safe < soonest + timing::kHintLife;
  steps.media =
      steps.hintable ? hinted.at + time_for_media(context_, hinted.by, request, plan) : joined + steps.notice;
  if (steps.hintable && steps.routes > 1)
    steps.seconded = std::min(when_seconded(request, plan, parties, steps), steps.unhinted);
  return steps;
}

// A word of this replica's hints that comes later than they usually are shows trouble, which may have held
// them up for longer still. Then only those of its second can be counted on.
PlantTime CutScheduler::hints_by(const Steps& steps, PlantTime cut) {
  const PlantTime own = std::max(steps.media, steps.held_back);
  const PlantTime seconded = steps.seconded - std::min(steps.media_margin.typical, steps.hint_margin.typical);
  const Nanos usual = steps.hint_margin.safe + timing::kNoise;
  return steps.hinted.at + std::min(cut - own, std::max(cut - seconded, usual));
}

// A node joins once it has written the first frame that is due by then, and no later than with the next.
PlantTime CutScheduler::last_join(const Plan& plan, const Parties& parties) {
  PlantTime last;
  if (plan.joins_from == PlantTime{}) return last;
  for (const auto& [node, party] : parties) {
    for (const Destination* grid : party.grids)
      last = std::max(last, due_at(*grid, first_due(*grid, plan.joins_from) + 1));
  }
  return last;
}

// The leader seconds a follower's hints, and each follower seconds the leader's. The entry may commit with
// the slowest of them alone.
PlantTime CutScheduler::when_seconded(const SalvoRequest& request, const Plan& plan, const Parties& parties,
                                      const Steps& steps) {
  if (steps.hinted.by != context_.self)
    return when_hinted({context_.self, context_.time()}, request, plan, parties, steps);
  std::vector<PlantTime> times;
  for (const ProcessId follower : plant_.replicas) {
    if (follower == context_.self || !context_.log->hears(follower)) continue;
    if (const auto way = context_.transit.between(context_.self, follower))
      times.push_back(
          when_hinted({follower, steps.hinted.at + *way + timing::kWakeUp}, request, plan, parties, steps));
  }
  if (times.empty()) return {};
  std::ranges::sort(times, std::greater{});
  const std::size_t needed = std::clamp<std::size_t>(plant_.replicas.size() / 2, 1, times.size());
  return times[needed - 1];
}

PlantTime CutScheduler::when_hinted(Hinted second, const SalvoRequest& request, const Plan& plan,
                                    const Parties& parties, const Steps& steps) {
  PlantTime ready =
      second.at + time_for_media(context_, second.by, request, plan) + steps.media_margin.typical;
  for (const auto& [node, party] : parties) {
    if (party.left_behind) continue;
    const PlantTime hint = second.at + context_.transit.between(second.by, node).value_or(0ns);
    ready = std::max(ready, hint + party.slowness.write_ahead + steps.hint_margin.typical);
  }
  return ready;
}

// A process's stalls count only beyond the time that its part has to spare. Media that has a second plane
// goes round a router that stalls, and each node's stalls are allowed for by themselves.
void CutScheduler::set_margins(const SalvoRequest& request, const Plan& plan, Steps& steps) {
  const Nanos frame = frame_period(plant_.house_rate);
  boost::container::flat_map<ProcessId, Nanos> spare;
  const auto weigh = [&](ProcessId process, Nanos time) {
    if (context_.lateness.stalls(context_.steady(), process).empty()) return;
    Nanos& least = spare.try_emplace(process, time).first->second;
    least = std::min(least, time);
  };
  const auto margin = [&](Step step, Nanos least) {
    std::vector<Nanos> stalls;
    for (const auto& [process, time] : std::exchange(spare, {})) {
      for (const Nanos stall : context_.lateness.stalls(context_.steady(), process))
        stalls.push_back(std::clamp(stall - time, 0ns, kFramesForASlowNode * frame));
    }
    Margin found =
        margin_for(context_.lateness.of_salvos(context_.steady(), step, steps.routes), stalls, frame);
    found.typical = std::max(found.typical, 0ns);
    // A frame that was asked for is refused only if it is likely to be missed.
    found.safe = std::max(request.frame ? found.typical : found.safe, least);
    return found;
  };

  // A follower's hints are timed by its request, so its stalls have been counted.
  if (steps.hinted.by == context_.self) weigh(context_.self, 0ns);
  steps.hint_margin = margin(Step::hint, timing::kWakeUp);

  weigh(context_.self, 0ns);
  steps.entry_margin = margin(Step::entry, timing::kWakeUp);

  if (steps.hinted.by == context_.self) weigh(context_.self, 0ns);
  const Nanos longest = std::ranges::max(plan.fetch);
  for (std::size_t i = 0; i < plan.fetch.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted || plan.fetch[i] == 0ns) continue;
    const Destination& destination = plant_.destinations[request.routes[i].destination];
    const Nanos time = (longest - plan.fetch[i]) / 2;  // a head start may save the longest more
    for (const FlowId flow : request.routes[i].flows) {
      if (!is_flow(flow)) continue;
      weigh(context_.transit.paths().origin(flow), time);
      if (destination.planes.red && destination.planes.blue) continue;
      const Plane plane = destination.planes.red ? Plane::red : Plane::blue;
      for (const Port& port : context_.transit.paths().path(destination.node, flow, plane))
        weigh(port.peer, time);
    }
  }
  steps.media_margin = margin(Step::media, timing::kWakeUp);
}

FrameNumber CutScheduler::earliest_frame(const SalvoRequest& request, const Plan& plan, Parties& parties,
                                         const Steps& steps) {
  const Rate house = plant_.house_rate;
  const auto frame_from = [&](PlantTime time) { return frame_at(time - 1ns, house) + 1; };
  if (parties.empty()) {
    const bool is_setting = std::ranges::none_of(plan.result.routes, stands, &RouteResult::state);
    return frame_from(
        std::max(plan.relayable,
                 is_setting ? std::max(earliest_setting(), after_earlier_settings(request)) : PlantTime{}));
  }

  const PlantTime entry = steps.entry + steps.entry_margin.safe;
  // The replica that hinted may have known less of what plays, and expected a later frame.
  const PlantTime fetched_for = request.frame ? PlantTime{} : steps.hinted.not_before;
  const auto when_all_can = [&](PlantTime ready) {
    PlantTime all = std::max(plan.relayable, (request.frame ? context_.time() : steps.hinted.at) + 1ns);
    for (auto& [node, party] : parties) {
      const Nanos ahead = std::max(party.slowness.write_ahead - steps.write_ahead, 0ns);
      party.ready =
          std::max({std::max(ready + ahead, party.awake) + party.extra, party.in_order, fetched_for});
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

  const PlantTime hinted = std::max({entry, steps.media + steps.media_margin.safe,
                                     steps.held_back + steps.hint_margin.safe, steps.seconded});
  const FrameNumber frame = when_all_can(hinted);
  if (first_and_last_cut(parties, request.frame.value_or(frame)).second <= steps.held_until) return frame;
  return when_all_can(std::max(hinted, entry + steps.write_ahead));
}

std::pair<PlantTime, PlantTime> CutScheduler::first_and_last_cut(const Parties& parties,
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

void CutScheduler::name_routes(Plan& plan, const Parties& parties) const {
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
    route.rescheduled = true;
    route.reason +=
        fmt::format("{}it cuts later than the rest: its node, \"{}\", is running {} behind",
                    route.reason.empty() ? "" : "; ", plant_.processes[destination.node].name,
                    describe_ms(std::chrono::round<std::chrono::milliseconds>(party.slowness.own())));
  }
}

PlantTime CutScheduler::entry_arrival(std::span<const ProcessId> nodes) {
  return context_.time() + context_.transit.entry(context_.self, nodes).assured + overrun_;
}

PlantTime CutScheduler::earliest(std::span<const DestinationId> destinations) {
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

PlantTime CutScheduler::earliest_setting() {
  std::vector<ProcessId> nodes;
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    if (plant_.processes[id].role == Role::node) nodes.push_back(id);
  }
  return entry_arrival(nodes) +
         std::max(context_.lateness.of_salvos(context_.steady(), Step::entry, 1).safe, timing::kNoise);
}

// The margin may have shrunk since an earlier value was given its frame, and the later instant wins.
PlantTime CutScheduler::after_earlier_settings(const SalvoRequest& request) const {
  PlantTime after;
  for (const SettingChange& change : request.settings) {
    const SettingPtr known = find_setting(context_.state.settings().of(change.node).by_key, change.key);
    if (!known || is_input(*known)) continue;
    for (const pb::Setting::Value& value : known->values()) {
      const PlantTime time{Nanos{value.time()}};
      if (value.at_once() && time < context_.time() + timing::kFarAhead) after = std::max(after, time);
    }
  }
  return after;
}

PlantTime CutScheduler::after_earlier_takes(DestinationId destination) const {
  PlantTime after = last_at_once_[destination];
  if (after > context_.time() + timing::kFarAhead) after = {};
  for (const Take& take : context_.state.timeline(destination).takes) {
    if (take.immediate)
      after = std::max(after, due_at(plant_.destinations[destination], take.place - 1) + 1ns);
  }
  return after;
}

void CutScheduler::note_proposed(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    context_.reservations.expect_take(route.destination, request.routes[i].flows);
    if (!request.frame) last_at_once_[route.destination] = plan.result.time;
  }
  if (plan.result.outcome != Outcome::accepted || !joins_at_once(context_, request)) return;
  const bool may_split = std::ranges::count(plan.result.routes, TakeState::accepted, &RouteResult::state) > 1;
  context_.reservations.admission().start_backfill(may_split ? plan.result.time - context_.time() : 0ns,
                                                   may_split ? std::ranges::max(plan.fetch) : 0ns);
}

// One stall delays every entry that is under way, so commits that overlap count as one.
void CutScheduler::note_commit(SteadyTime proposed) {
  if (proposed < last_commit_ || !context_.log->leading()) return;
  last_commit_ = context_.steady();
  const Nanos time = last_commit_ - proposed;
  overruns_[commits_++ % overruns_.size()] = std::max(time - context_.transit.commit(context_.self), 0ns);
  auto sorted = overruns_;
  std::ranges::sort(sorted);
  overrun_ = sorted[sorted.size() / 2];
}

Nanos CutScheduler::recovered_by() const {
  return std::max(overrun_ - overruns_[(commits_ + overruns_.size() - 1) % overruns_.size()], 0ns);
}

bool CutScheduler::wants_commit() const {
  constexpr Nanos kNoticeable = 20ms;
  return overrun_ > kNoticeable && context_.steady() - last_commit_ > timing::kContact;
}

}  // namespace fabric::registry
