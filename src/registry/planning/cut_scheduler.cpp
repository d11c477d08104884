#include "registry/planning/cut_scheduler.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "plant/readiness.h"
#include "registry/planning/head_start.h"
#include "registry/planning/timing.h"
#include "registry/planning/trust.h"
#include "registry/planning/twins.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

constexpr int kFramesForASlowNode = 2;  // a forecast allows no more: arming is then quicker

// If most nodes are further off than is known, it is the leader that has moved. Its entry then crosses the
// extra distance to a follower, and comes back.
Nanos detour_of(const Armed& armed) {
  if (armed.detours.empty()) return 0ns;
  const bool most = 2 * std::ranges::count(armed.detours, 0ns) <= std::ssize(armed.detours);
  return std::ranges::max(armed.detours) * (most ? 2 : 1);
}

}  // namespace

std::string CutScheduler::name_frame(const SalvoRequest& request, std::optional<Hinted> earlier,
                                     const Armed* armed, Plan& plan) {
  const Hinted hinted =
      armed != nullptr ? armed->hinted : earlier.value_or(Hinted{context_.self, context_.time_after_work()});
  if (armed != nullptr) {  // its flows are joined, however busy the plant has become since
    plan.joins_from = {};
    plan.hintless = false;
  }
  Parties parties = parties_to(request, plan, hinted, armed);
  const Steps steps = time_steps(request, plan, parties, hinted, armed);
  const FrameNumber earliest = earliest_frame(request, plan, parties, steps);
  const FrameNumber frame = request.frame.value_or(earliest);
  if (frame < earliest) {
    return fmt::format("frame {} is too soon: the earliest that every destination can make is {}",
                       frame.value, earliest.value);
  }
  const PlantTime time = frame_start(frame, plant_.house_rate);
  plan.result.frame = frame;
  plan.result.time = time;
  plan.slack = time - frame_start(earliest, plant_.house_rate);
  name_routes(plan, parties);
  if (parties.empty()) return {};

  const auto [cut, last_cut] = first_and_last_cut(parties, frame);
  const bool keeps_its_turn =
      plan.crowding && joins_at_once(context_, request);  // or later hints would overtake it
  Nanos extra{0};
  for (const auto& [node, party] : parties) extra = std::max(extra, party.extra);
  const bool hints =
      steps.hintable && (earlier || armed != nullptr || keeps_its_turn ||
                         last_cut <= hinted.at + timing::kHintWait || cut < steps.unhinted + extra);
  const bool held_back = hints && last_cut <= steps.held_until;
  plan.reach_by = cut - (held_back ? timing::kLastChance : hints ? steps.write_ahead : steps.notice);
  if (!request.frame) {
    plan.forecast.set_routes(steps.routes);
    plan.forecast.set_entry_at(epoch_ns(steps.entry));
  }
  if (armed != nullptr) return {};

  weigh_forecast(parties, steps, cut, plan);
  plan.seconding = steps.routes > 1 && hinted.by != context_.self;
  plan.needs_hint = hints && (!earlier || plan.seconding);
  if (hints && hinted.by == context_.self && steps.routes > 1 && plant_.replicas.size() > 1)
    plan.hints_by = hints_by(steps, cut);
  if (request.frame) return {};
  plan.armable = may_be_armed(request, plan);
  if (hints) plan.forecast.set_hint_at(epoch_ns(steps.hint));
  // Media with time to spare would only blur the measure of that which has none.
  if (steps.media + steps.media_margin.safe > steps.entry) plan.forecast.set_media_at(epoch_ns(steps.media));
  return {};
}

void CutScheduler::weigh_forecast(const Parties& parties, const Steps& steps, PlantTime cut, Plan& plan) {
  Nanos delay{0};
  Nanos way{0};
  for (const auto& [node, party] : parties) {
    plan.in_order = std::max(plan.in_order, party.in_order);
    delay = std::max(delay, party.slowness.delay);
    way = std::max(way, context_.transit.between(context_.self, node).value_or(0ns));
  }
  plan.alone = parties.size() == 1 && !has_twins(plant_, plan);
  const Nanos picking = plan.alone ? 0ns : 2 * way + delay + timing::kNoise;
  plan.expected = std::max(std::max(steps.entry, steps.media) + delay, plan.in_order) + picking;
  plan.wide = cut - frame_period(plant_.house_rate) >= plan.expected + timing::kWorthPicking;
}

PlantTime CutScheduler::bound_for(const Plan& plan, PlantTime after) const {
  const PlantTime bound = std::max({plan.result.time, plan.expected + timing::kArmingWait, after});
  return frame_start(frame_from(bound, plant_.house_rate), plant_.house_rate);
}

void CutScheduler::open(Plan& plan, PlantTime fetched_for, PlantTime after) const {
  const Rate house = plant_.house_rate;
  SalvoResult& salvo = plan.result;
  salvo.time = bound_for(plan, after);
  salvo.frame = frame_from(salvo.time, house);
  PlantTime opens = std::max(plan.in_order, salvo.asked + 1ns);
  for (RouteResult& route : salvo.routes) {
    if (route.state != TakeState::accepted && route.state != TakeState::kept) continue;
    const Destination& destination = plant_.destinations[route.destination];
    route.frame = first_due(destination, salvo.time);
    if (route.state == TakeState::accepted) opens = std::max(opens, instant_for(destination, fetched_for));
  }
  plan.opens = std::min(frame_start(frame_from(opens, house), house), salvo.time);
  plan.reach_by = salvo.time - kWriteAhead;  // a node that hears no pick cuts on the bound
  plan.hints_by = {};
}

CutScheduler::Parties CutScheduler::parties_to(const SalvoRequest& request, const Plan& plan,
                                               const Hinted& hinted, const Armed* armed) const {
  Parties parties;
  parties.reserve(std::min(plan.fetch.size(), plant_.processes.size()));
  for (std::size_t i = 0; i < plan.fetch.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    const Destination& destination = plant_.destinations[route.destination];
    Party& party = parties[context_.node_for(destination)];
    const auto alike = [&](const Destination* other) {
      return other->rate == destination.rate && other->link_offset == destination.link_offset &&
             other->offset_changes == destination.offset_changes;
    };
    if (std::ranges::none_of(party.grids, alike)) party.grids.push_back(&destination);
    party.fetch = std::max(party.fetch, plan.fetch[i]);
    ++party.routes;
    const auto& flows = request.routes[i].flows;
    party.in_order = std::max(party.in_order, long_enough_at(plant_, context_.transit.paths(), destination,
                                                             {flows.data(), flows.size()}, context_.time()));
    if (!request.frame) party.in_order = std::max(party.in_order, after_earlier_takes(route.destination));
  }
  if (parties.empty()) return parties;
  Nanos least = Nanos::max();
  for (auto& [node, party] : parties) {
    party.slowness = context_.lateness.of_node(context_.steady(), node);
    least = std::min(least, party.slowness.own());
  }
  const Nanos network = network_margin(parties);  // every margin has this much already
  const Nanos most = kFramesForASlowNode * frame_period(plant_.house_rate);
  for (auto& [node, party] : parties) {
    const Slowness& slow = party.slowness;
    const bool is_unready = armed != nullptr && !armed->called_off && armed->unready.contains(node);
    party.left_behind =
        is_unready || (!request.require_all && !request.frame && slow.delay > least + timing::kArmingWait);
    if (party.left_behind) {
      party.extra = least;
      continue;
    }
    const Nanos lag = std::min(slow.lag - network, least + most);
    if (armed != nullptr) {
      party.extra = std::max(lag - detour_of(*armed), 0ns);
      continue;
    }
    // A frame that was asked for is not refused to all for the sake of one.
    party.extra = !request.frame        ? std::max(slow.delay, lag)
                  : request.require_all ? slow.delay
                                        : std::min(slow.delay, least + most);
    // What comes during a stall waits to be read, and a head start has its media waiting at its router.
    const Nanos stalled = request.frame ? 0ns : std::min(slow.stalled, most);
    party.awake = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns) + stalled +
                  (plan.moving ? party.fetch : 0ns) + timing::kLastChance;
  }
  return parties;
}

// A host's network can stand still while its processes are on time. Arming cannot help the entry past that.
Nanos CutScheduler::network_margin(const Parties& parties) const {
  std::vector<Nanos> hold_ups;
  for (const auto& [node, party] : parties) {
    if (plant_.processes[node].host != plant_.processes[context_.self].host)
      context_.lateness.add_hold_ups(context_.steady(), node, hold_ups);
  }
  return margin_for_hold_ups(std::move(hold_ups));
}

CutScheduler::Steps CutScheduler::time_steps(const SalvoRequest& request, const Plan& plan,
                                             const Parties& parties, Hinted hinted, const Armed* armed) {
  Steps steps{.hinted = hinted};
  if (parties.empty()) return steps;
  std::vector<ProcessId> nodes;
  nodes.reserve(parties.size());
  for (const auto& [node, party] : parties) {
    nodes.push_back(node);
    steps.routes += party.routes;
    const Nanos ahead = party.slowness.write_ahead;
    const PlantTime hint = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns);
    steps.hint = std::max(steps.hint, hint);
    steps.held_back = std::max(steps.held_back, hint + ahead);
    steps.write_ahead = std::max(steps.write_ahead, ahead);
    steps.notice = std::max({steps.notice, ahead, party.fetch + timing::kLastChance});
  }
  const Transit::Entry way = context_.transit.entry(context_.self, nodes);
  const Nanos detour = armed != nullptr ? std::max(detour_of(*armed) - overrun(), 0ns) : 0ns;
  // The checks that are done are no matter for a margin, however long they took.
  steps.entry = context_.time_after_work() + way.soonest + overrun() + detour +
                (plan.flooded ? timing::kPushGather : 0ns);
  set_margins(request, plan, parties, steps);
  // The second soonest push is needed only if a replica fails, so it has only the typical margin. It is timed
  // by what is measured, which may have a detour in it already, but the other way.
  Margin& margin = steps.entry_margin;
  margin.safe = std::max(margin.safe, std::max(way.assured - way.soonest - detour, 0ns) +
                                          std::max(margin.typical, timing::push_noise(steps.routes)));
  // A replica vouches for several routes only with time in hand.
  if (steps.routes > 1) margin.safe += timing::kLastChance;

  const PlantTime joined = std::max(steps.entry, last_join(plan, parties));
  steps.unhinted = joined + steps.notice + std::max(margin.safe, steps.media_margin.safe);
  // This replica's own hints, which are still to leave, will be for the frame that it names.
  const PlantTime soonest = hinted.not_before == PlantTime{} ? PlantTime::max() - timing::kHintLife
                                                             : std::max(hinted.at, hinted.not_before);
  steps.held_until = soonest + timing::hint_wait(armed != nullptr);
  steps.hintable = !plan.hintless && (armed != nullptr || request.routes.size() <= timing::kMostHinted) &&
                   steps.entry + steps.entry_margin.safe < soonest + timing::kHintLife;
  if (armed != nullptr) {
    steps.media_margin = steps.hint_margin = {};
    steps.held_back =
        armed->called_off ? steps.entry + margin.safe + timing::kHintWait : armed->written + 1ns;
    return steps;
  }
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
    const PlantTime hint = second.at + context_.transit.between(second.by, node).value_or(0ns);
    ready = std::max(ready, hint + party.slowness.write_ahead + steps.hint_margin.typical);
  }
  return ready;
}

// A process's stalls count only beyond the time that its part has to spare. Media that has a second plane
// goes round a router that stalls.
void CutScheduler::set_margins(const SalvoRequest& request, const Plan& plan, const Parties& parties,
                               Steps& steps) {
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

  // A node must be awake at some time between the last step and the frame, to write that ahead of its time.
  const auto weigh_nodes = [&] {
    for (const auto& [node, party] : parties) weigh(node, timing::kStillOnTime);
  };
  weigh(context_.self, 0ns);
  weigh_nodes();
  steps.entry_margin =
      margin(Step::entry,
             std::max(timing::kWakeUp,
                      plan.in_flood && !request.frame ? context_.lateness.of_flood(context_.steady()) : 0ns));

  weigh_nodes();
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
  const Nanos network = request.frame ? 0ns : network_margin(parties);
  for (Margin* each : {&steps.hint_margin, &steps.entry_margin, &steps.media_margin})
    each->safe = std::max(each->safe, network);
}

FrameNumber CutScheduler::earliest_frame(const SalvoRequest& request, const Plan& plan, Parties& parties,
                                         const Steps& steps) {
  const Rate house = plant_.house_rate;
  if (parties.empty()) {
    const bool is_setting = std::ranges::none_of(plan.result.routes, stands, &RouteResult::state);
    return frame_from(
        std::max(plan.relayable,
                 is_setting ? std::max(earliest_setting(), after_earlier_settings(request)) : PlantTime{}),
        house);
  }

  const PlantTime entry = steps.entry + steps.entry_margin.safe;
  // The replica that hinted may have known less of what plays, and expected a later frame.
  const PlantTime fetched_for = request.frame ? PlantTime{} : steps.hinted.not_before;
  const auto when_all_can = [&](PlantTime ready) {
    PlantTime all = std::max(plan.relayable, (request.frame ? context_.time() : steps.hinted.at) + 1ns);
    for (auto& [node, party] : parties) {
      const PlantTime own =
          std::max({std::max(ready, party.awake) + party.extra, party.in_order, fetched_for});
      all = std::max(all, party.in_order);
      // A destination waits for its own next frame, so the instant need only follow the one before that.
      // Settings take effect at the instant itself.
      if (!request.settings.empty()) all = std::max(all, own);
      for (const Destination* grid : party.grids) all = std::max(all, instant_for(*grid, own));
    }
    return frame_from(all, house);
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
    if (!is_one_of(route.state, {TakeState::accepted, TakeState::kept, TakeState::replaced})) continue;
    const Destination& destination = plant_.destinations[route.destination];
    route.frame = first_due(destination, plan.result.time);
    if (route.state != TakeState::accepted) continue;
    const ProcessId node = context_.node_for(destination);
    const Party& party = parties.at(node);
    if (!party.left_behind) continue;
    add_warning(route.reason, describe_unready(plant_, node) + ", so it may cut later than the rest");
    // A node that has stalled may still make the frame. One that is measured to be this far behind would
    // surely miss it, and a lock withdraws a take that misses.
    if (const Nanos behind = party.slowness.delay - party.extra; behind > timing::kArmingWait) {
      route.frame = first_due(destination, due_at(destination, route.frame) + behind + party.fetch);
      route.rescheduled = true;
    }
  }
}

PlantTime CutScheduler::entry_arrival(std::span<const ProcessId> nodes) {
  return context_.time() + context_.transit.entry(context_.self, nodes).assured + overrun();
}

PlantTime CutScheduler::earliest(std::span<const DestinationId> destinations) {
  std::vector<ProcessId> nodes;
  for (DestinationId destination : destinations)
    std::ranges::copy(plant_.destinations[destination].nodes(), std::back_inserter(nodes));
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
    if (take.immediate && !take.is_open())
      after = std::max(after, due_at(plant_.destinations[destination], take.place - 1) + 1ns);
  }
  return after;
}

void CutScheduler::note_picked(std::span<const DestinationId> destinations, PlantTime time) {
  for (const DestinationId id : destinations) last_at_once_[id] = std::max(last_at_once_[id], time);
}

void CutScheduler::note_proposed(const SalvoRequest& request, const Plan& plan, bool open) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    context_.reservations.expect_take(route.destination, request.routes[i].flows);
    if (!request.frame && !open) last_at_once_[route.destination] = plan.result.time;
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
  last_commits_[commits_++ % last_commits_.size()] = {last_commit_ - proposed,
                                                      context_.transit.commit(context_.self)};
}

// Links that have since been measured as longer must not be allowed for twice.
Nanos CutScheduler::overrun_of(Commit commit) const {
  if (commit.took <= commit.expected) return 0ns;
  return std::max(commit.took - std::max(commit.expected, context_.transit.commit(context_.self)), 0ns);
}

Nanos CutScheduler::overrun() const {
  std::array<Nanos, std::tuple_size_v<decltype(last_commits_)>> overruns;
  std::ranges::transform(last_commits_, overruns.begin(), [&](Commit each) { return overrun_of(each); });
  std::ranges::sort(overruns);
  return overruns[overruns.size() / 2];
}

Nanos CutScheduler::recovered_by() const {
  const Commit last = last_commits_[(commits_ + last_commits_.size() - 1) % last_commits_.size()];
  return std::max(overrun() - overrun_of(last), 0ns);
}

bool CutScheduler::wants_commit() const {
  return overrun() > timing::kNoticeableOverrun && context_.steady() - last_commit_ > timing::kContact;
}

}  // namespace fabric::registry
