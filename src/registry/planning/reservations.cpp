#include "registry/planning/reservations.h"

#include <numeric>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/evidence/possible_routes.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kAtOnce = 24;  // destinations

}  // namespace

Reservations::Reservations(const Plant& plant, const Paths& paths, const State& state,
                           const Evidence& evidence, Io& io)
    : plant_(plant),
      state_(state),
      evidence_(evidence),
      io_(io),
      known_(paths),
      paths_(plant),
      admission_(plant, paths_),
      claims_(plant.destinations.size()),
      next_cut_(plant.destinations.size(), PlantTime::max()),
      expected_(plant.destinations.size()),
      is_touched_(plant.destinations.size()),
      has_playing_(plant.destinations.size()),
      silent_(plant.processes.size()) {
  reserve_fallbacks();
}

// As planned, since nothing reports that they are flowing, so no take may count on their being near.
void Reservations::reserve_fallbacks() {
  for (DestinationId id = 0; id < plant_.destinations.size(); ++id) {
    for (const Route& route : plant_.destinations[id].fallbacks) {
      for (const FlowId flow : route) {
        if (is_flow(flow)) fallbacks_.emplace_back(id, flow);
      }
    }
  }
  for (const auto& [id, flow] : fallbacks_) admission_.reserve(id, flow, Use::planned);
}

void Reservations::release_removed(const Plant& next) {
  for (const auto& [id, flow] : std::exchange(fallbacks_, {})) admission_.release(id, flow, Use::planned);
  for (DestinationId id = 0; id < claims_.size(); ++id) {
    if (!next.destinations[id].removed) continue;
    for (const Claim claim : std::exchange(claims_[id], {})) admission_.release(id, claim.flow, claim.use());
  }
  admission_.trees();
}

void Reservations::take_edition() {
  paths_.take_edition(plant_);
  admission_.take_edition();
  claims_.resize(plant_.destinations.size());
  next_cut_.resize(plant_.destinations.size(), PlantTime::max());
  expected_.resize(plant_.destinations.size());
  is_touched_.resize(plant_.destinations.size());
  has_playing_.resize(plant_.destinations.size());
  silent_.resize(plant_.processes.size());
  reserve_fallbacks();
}

// A router floods that it is drained only once it has heard so. No take may count on it meanwhile.
void Reservations::follow_paths() {
  const Drains& drains = *state_.drains();
  const std::pair version(known_.version(), drains.revision);
  if (std::exchange(followed_, version) == version) return;
  admission_.trees();  // no other thread may be using the paths
  const auto drained = [&](ProcessId id) {
    return plant_.processes[id].role == Role::router && drains.names.contains(plant_.processes[id].name);
  };
  for (LinkId id = 0; id < plant_.links.size(); ++id)
    paths_.set_link_up(
        id, known_.carries_media(id) && !drained(plant_.links[id].a) && !drained(plant_.links[id].b));
  paths_.set_measurements(known_.measurements());
}

void Reservations::follow_silences() {
  if (evidence_.clock().now() < next_listen_) return;
  next_listen_ = evidence_.clock().now() + timing::kSettlePeriod;
  for (ProcessId id = 0; id < silent_.size(); ++id) {
    const bool silent = evidence_.silent_for(id, timing::kContact);
    if (silent != silent_[id]) touch(plant_.processes[id].destinations);
    silent_[id] = silent;
  }
}

void Reservations::on_report(const pb::Report& report) {
  for (const pb::Observation& seen : report.observations()) {
    if (seen.destination() < claims_.size()) touch_soon(seen.destination());
  }
}

void Reservations::touch(const std::vector<DestinationId>& destinations) {
  for (const DestinationId destination : destinations) touch(destination);
}

void Reservations::touch(DestinationId destination) {
  if (all_touched_ || is_touched_[destination]) return;
  is_touched_[destination] = true;
  touched_.push_back(destination);
}

void Reservations::touch_soon(DestinationId destination) {
  flooded_ && !has_playing_[destination] ? put_off_.set(destination, true) : touch(destination);
}

void Reservations::expect_take(DestinationId destination, const Route& flows) {
  for (std::size_t level = 0; level < flows.size(); ++level) {
    if (flows[level] != kKeepFlow) expected_[destination] |= 1U << level;
  }
  touch_soon(destination);
}

void Reservations::expect_no_take(DestinationId destination) {
  if (std::exchange(expected_[destination], 0) != 0) touch_soon(destination);
}

void Reservations::adopt(DestinationId destination, FlowId flow) {
  const Claim claim{flow};
  Claims& claims = claims_[destination];
  claims.insert(std::upper_bound(claims.begin(), claims.end(), claim), claim);
  touch_soon(destination);
}

std::uint32_t Reservations::held(DestinationId destination, FlowId flow) const {
  return std::ranges::count_if(claims_[destination], [flow](Claim claim) { return claim.flow == flow; });
}

void Reservations::touch_all() {
  all_touched_ = true;
  touched_.clear();
}

void Reservations::finish(PlantTime now, std::size_t spared) {
  while (recount_some(now) && touched_.size() >= spared) continue;
}

bool Reservations::catch_up(PlantTime now) {
  for (DestinationId id = 0; !flooded_ && put_off_.size() > 0 && touched_.size() < kAtOnce;) {
    id = put_off_.first_from(id);
    put_off_.set(id, false);
    touch(id);
  }
  const bool more = recount_some(now);
  if (!flooded_) admission_.trees();
  return more || (!flooded_ && put_off_.size() > 0);
}

bool Reservations::recount_some(PlantTime now) {
  follow_paths();
  follow_silences();
  if (std::exchange(all_touched_, false)) {
    touched_.resize(claims_.size());
    std::iota(touched_.begin(), touched_.end(), 0);
  }
  const auto cut_due = [&] { return !cuts_.empty() && cuts_.begin()->first <= now; };
  for (auto cut = cuts_.begin(); touched_.size() < kAtOnce && cut != cuts_.end() && cut->first <= now; ++cut)
    touch(cut->second);
  const auto end = touched_.begin() + static_cast<std::ptrdiff_t>(std::min(touched_.size(), kAtOnce));
  std::for_each(touched_.begin(), end, [&](DestinationId destination) {
    state_.prefetch_for(destination);
    prefetch(plant_.destinations[destination].node);
    prefetch(claims_[destination]);
    prefetch(*evidence_.observation(destination));
  });
  std::for_each(touched_.begin(), end, [&](DestinationId destination) {
    state_.prefetch_takes(destination);
    prefetch(claims_[destination].data(), 1);
  });
  std::for_each(touched_.begin(), end, [&](DestinationId destination) {
    recount(destination, now);
    is_touched_[destination] = false;
  });
  touched_.erase(touched_.begin(), end);
  if (flooded_) admission_.hand_over(io_);
  return !touched_.empty() || cut_due();
}

void Reservations::recount(DestinationId destination, PlantTime now) {
  const Timeline& timeline = state_.timeline(destination);
  const auto& reported = evidence_.observation(destination)->active;
  const auto is_reported = [&](FlowId flow) { return uses_flow(reported, flow); };
  Flows playing = whole_flows(timeline.base);
  PlantTime next_cut = PlantTime::max();
  for (const Take& take : timeline.takes) {
    if (take.yields) continue;
    const PlantTime due = due_at(plant_.destinations[destination], take.frame);
    // A scheduled take that is this near may drop a flow before the next take's hint or entry can join it.
    if (const PlantTime near = due - timing::kHintLife; near > now && !take.immediate) {
      next_cut = std::min(next_cut, near);
      continue;
    }
    // The flows that it replaces count no longer, and its own only once they are reported.
    if (due > now && (!take.immediate || std::ranges::any_of(take.flows, is_reported)))
      next_cut = std::min(next_cut, due);
    for (std::size_t level = 0; level < playing.size(); ++level) {
      const FlowId flow = whole_flow(take.flows[level]);
      if (flow == kKeepFlow || (!take.immediate && flow == playing[level])) continue;
      playing[level] = due > now ? kNoFlow : flow;
    }
  }
  for (std::size_t level = 0; level < playing.size(); ++level) {
    if ((expected_[destination] >> level & 1U) != 0) playing[level] = kNoFlow;
  }
  // A node that has just started reports its route while the joins are still on their way.
  const Mark mark = evidence_.observation(destination)->mark;
  const bool heard = !silent_[evidence_.speaker(destination)] && mark != Mark::no_routes_yet &&
                     mark != Mark::missing && evidence_.observation(destination)->standin.rank == 0;
  const auto plays = [&](FlowId flow) {
    return heard && std::ranges::count(playing, flow) != 0 && is_reported(flow) &&
           (!flooded_ || std::ranges::count(claims_[destination], Claim{flow, true}) != 0);
  };
  Claims claims;
  const auto claim = [&](const Flows& flows) {
    for (const FlowId flow : whole_flows(flows)) {
      if (is_flow(flow)) claims.push_back({flow, plays(flow)});
    }
  };
  claim(timeline.base);
  for (const Take& take : timeline.takes) claim(take.flows);
  const PossibleRoutes possible{plant_, destination, timeline, evidence_.takes(),
                                *evidence_.observation(destination)};
  for (const Flows& flows : possible.strays()) claim(flows);
  std::sort(claims.begin(), claims.end());
  claims.erase(std::unique(claims.begin(), claims.end()), claims.end());
  replace_claims(destination, claims);

  has_playing_[destination] = std::ranges::any_of(claims, [](Claim each) { return each.playing; });
  if (flooded_) put_off_.set(destination, true);
  if (flooded_ && !has_playing_[destination]) next_cut = PlantTime::max();
  if (const PlantTime was = std::exchange(next_cut_[destination], next_cut); was != next_cut) {
    if (was != PlantTime::max()) cuts_.erase({was, destination});
    if (next_cut != PlantTime::max()) cuts_.emplace(next_cut, destination);
  }
}

// `wanted` has each flow once. What is held may have it several times, by adoption.
void Reservations::replace_claims(DestinationId destination, const Claims& wanted) {
  Claims& held = claims_[destination];
  auto next = held.begin();
  const auto release_until = [&](const Claims::iterator& end) {
    for (; next != end; ++next) admission_.release(destination, next->flow, next->use());
  };
  for (const Claim claim : wanted) {
    const auto [first, last] = std::equal_range(next, held.end(), claim);
    const auto same = std::find(first, last, claim);
    release_until(same == last ? first : same);
    if (first == last) {
      admission_.reserve(destination, claim.flow, claim.use());
    } else if (same == last) {
      admission_.turn(destination, claim.flow, claim.use());
    }
    if (first != last) ++next;
  }
  release_until(held.end());
  held = wanted;
}

}  // namespace fabric::registry
