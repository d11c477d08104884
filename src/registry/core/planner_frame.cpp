// Naming the frame.
#include <fmt/format.h>

#include "base/io/sabotage.h"
#include "control/switching.h"
#include "control/timing.h"
#include "registry/core/planner.h"

namespace fabric::registry {
namespace {

// How early a node must hear of a take, by hint or by entry, to hold back its frame and fetch the media.
Nanos notice(Nanos fetch) { return std::max(kWriteAhead, fetch + timing::kLastChance); }

}  // namespace

void Planner::name_frame(const SalvoRequest& request, std::optional<Hinted> earlier, Plan& plan) {
  const Hinted hinted = earlier.value_or(Hinted{context_.self, context_.time()});
  const Rate house = plant_.house_rate;
  const auto frame_from = [&](PlantTime time) { return frame_at(time - 1ns, house) + 1; };
  const auto hint_covers = [&](FrameNumber frame) {
    return request.routes.size() <= timing::kMostHinted &&
           frame_start(frame, house) <= hinted.at + timing::kHintWait;
  };
  Deadlines soonest = deadlines(plan, hinted);
  if (std::ranges::none_of(plan.result.routes, stands, &RouteResult::state))
    soonest.hinted = soonest.unhinted = earliest_setting();
  if (request.routes.size() > timing::kMostHinted)
    soonest.unhinted += timing::kCheckPerRoute * static_cast<int>(request.routes.size());
  const PlantTime in_order =
      std::max(plan.relayable, request.frame ? PlantTime{} : after_earlier_takes(plan));
  FrameNumber earliest = frame_from(std::max(soonest.hinted, in_order));
  if (!hint_covers(request.frame.value_or(earliest)))
    earliest = frame_from(std::max(soonest.unhinted, in_order));

  const FrameNumber frame = request.frame.value_or(earliest);
  if (frame < earliest) {
    return reject_all(request, plan, Refusal::too_late,
                      fmt::format("frame {} is too soon: the earliest that every destination can make is {}",
                                  frame.value, earliest.value));
  }
  plan.result.frame = frame;
  plan.result.time = frame_start(frame, house);
  const bool again = hinted.by != context_.self && plan.result.time < soonest.by_entry;
  plan.needs_hint = hint_covers(frame) && (!earlier || again);
  if (hint_covers(frame) && hinted.by == context_.self && soonest.hint_lead > 0ns &&
      plant_.replicas.size() > 1)
    plan.hints_by = plan.result.time - soonest.hint_lead;
  plan.reach_by =
      plan.result.time - (hint_covers(frame) ? timing::kLastChance : notice(soonest.longest_fetch));
  for (RouteResult& route : plan.result.routes) {
    if (route.state == TakeState::relayed) route.frame = frame;
    if (route.state != TakeState::accepted && route.state != TakeState::kept) continue;
    route.frame = first_due(plant_.destinations[route.destination], plan.result.time);
  }
}

Planner::Deadlines Planner::deadlines(const Plan& plan, Hinted hinted) {
  std::map<ProcessId, Nanos> fetches;  // by node
  std::size_t routes = 0;
  for (std::size_t i = 0; i < plan.fetch.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    Nanos& fetch = fetches[plant_.destinations[plan.result.routes[i].destination].node];
    fetch = std::max(fetch, plan.fetch[i]);
    ++routes;
  }

  Deadlines soonest;
  PlantTime last_entry;
  const Nanos noise = timing::noise(routes);
  // With a head start, routers have fewer joins to pass on.
  const Nanos media_noise = timing::noise(plan.roomy ? routes * 3 / 4 : routes);
  for (const auto& [node, fetch] : fetches) {
    const PlantTime entry = entry_arrival(node);
    const PlantTime hint = hinted.at + context_.transit.between(hinted.by, node).value_or(0ns);
    soonest.hinted =
        std::max({soonest.hinted, entry + timing::kLastChance + noise, hint + notice(fetch) + media_noise});
    if (routes > 1) soonest.hint_lead = std::max(soonest.hint_lead, hint - hinted.at + notice(fetch));
    // A replica that fails may get its hints to only some nodes. The margin for noise pays for that too.
    // A follower's may also come late, and then a node has only its warm routes in time.
    const bool may_lag = routes > 1 && hinted.by != context_.self && notice(fetch) > kWriteAhead;
    if ((fetches.size() > 1 || may_lag) && !SABOTAGED("lone-push")) {
      soonest.by_entry = std::max(soonest.by_entry, entry + notice(fetch));
      // The leader hints again, which covers any other replica. Only its entry covers its own failure.
      const PlantTime again = context_.time() + context_.transit.between(context_.self, node).value_or(0ns);
      soonest.hinted = std::max(soonest.hinted, (hinted.by == context_.self ? entry : again) + notice(fetch));
    }
    last_entry = std::max(last_entry, entry);
    soonest.longest_fetch = std::max(soonest.longest_fetch, fetch);
  }
  // A replica vouches for a frame only if it can give the farthest node the longest notice.
  if (!fetches.empty()) soonest.unhinted = last_entry + notice(soonest.longest_fetch) + noise;
  return soonest;
}

PlantTime Planner::entry_arrival(ProcessId node) {
  return context_.time() + context_.transit.entry(context_.self, node) + overrun_;
}

PlantTime Planner::earliest(std::span<const DestinationId> destinations) {
  PlantTime arrival = context_.time();
  for (DestinationId destination : destinations) {
    arrival = std::max(arrival, entry_arrival(plant_.destinations[destination].node));
  }
  return arrival + kWriteAhead + timing::noise(destinations.size());
}

PlantTime Planner::earliest_setting() {
  PlantTime arrival = context_.time();
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    if (plant_.processes[id].role == Role::node) arrival = std::max(arrival, entry_arrival(id));
  }
  return arrival + timing::kNoise;
}

PlantTime Planner::after_earlier_takes(const Plan& plan) const {
  PlantTime after;
  for (const RouteResult& route : plan.result.routes) {
    if (route.state != TakeState::accepted) continue;
    after = std::max(after, last_at_once_[route.destination]);
    for (const Take& take : context_.state.timeline(route.destination).takes) {
      if (take.immediate)
        after = std::max(after, due_at(plant_.destinations[route.destination], take.place - 1) + 1ns);
    }
  }
  return after;
}

void Planner::note_proposed(const SalvoRequest& request, const Plan& plan) {
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    const RouteResult& route = plan.result.routes[i];
    if (route.state != TakeState::accepted) continue;
    context_.reservations.expect_take(route.destination, request.routes[i].flows);
    if (!request.frame) last_at_once_[route.destination] = plan.result.time;
  }
}

// One stall delays every entry that is under way, so commits that overlap count as one.
void Planner::note_commit(SteadyTime proposed) {
  if (proposed < last_commit_ || !context_.log->leading()) return;
  last_commit_ = context_.steady();
  const Nanos time = last_commit_ - proposed;
  overruns_[commits_++ % overruns_.size()] = std::max(time - context_.transit.commit(context_.self), 0ns);
  auto sorted = overruns_;
  std::ranges::sort(sorted);
  overrun_ = sorted[sorted.size() / 2];
}

}  // namespace fabric::registry
