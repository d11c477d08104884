#include "registry/reservations.h"

#include <numeric>

namespace fabric::registry {

Reservations::Reservations(const Plant& plant, const Paths& paths, const State& state)
    : plant_(plant),
      state_(state),
      admission_(plant, paths),
      claims_(plant.destinations.size()),
      next_cut_(plant.destinations.size(), PlantTime::max()) {}

void Reservations::touch(const std::vector<DestinationId>& destinations) {
  if (!all_touched_) touched_.insert(touched_.end(), destinations.begin(), destinations.end());
}

void Reservations::touch_all() {
  all_touched_ = true;
  touched_.clear();
}

Admission& Reservations::current(PlantTime now) {
  if (std::exchange(all_touched_, false)) {
    touched_.resize(claims_.size());
    std::iota(touched_.begin(), touched_.end(), 0);
  }
  for (DestinationId destination : touched_) recount(destination, now);
  touched_.clear();
  while (!cuts_.empty() && cuts_.begin()->first <= now) recount(cuts_.begin()->second, now);
  return admission_;
}

void Reservations::recount(DestinationId destination, PlantTime now) {
  const Timeline& timeline = state_.timeline(destination);
  Flows playing = timeline.base;
  PlantTime next_cut = PlantTime::max();
  for (const Take& take : timeline.takes) {
    const PlantTime due = due_at(plant_.destinations[destination], take.frame);
    if (due > now) next_cut = std::min(next_cut, due);
    if (due > now && !take.immediate) continue;
    for (std::size_t level = 0; level < playing.size(); ++level) {
      if (take.flows[level] != kKeepFlow) playing[level] = due > now ? kNoFlow : take.flows[level];
    }
  }
  cuts_.erase({std::exchange(next_cut_[destination], next_cut), destination});
  if (next_cut != PlantTime::max()) cuts_.emplace(next_cut, destination);

  Claims claims;
  const auto claim = [&](const Flows& flows) {
    for (FlowId flow : flows) {
      if (is_flow(flow))
        claims.emplace_back(flow, std::ranges::count(playing, flow) ? Use::playing : Use::planned);
    }
  };
  claim(timeline.base);
  for (const Take& take : timeline.takes) claim(take.flows);
  std::sort(claims.begin(), claims.end());
  claims.erase(std::unique(claims.begin(), claims.end()), claims.end());

  const Claims old = std::exchange(claims_[destination], claims);
  for (const Claim& added : claims) {
    if (!std::ranges::binary_search(old, added)) admission_.reserve(destination, added.first, added.second);
  }
  for (const Claim& gone : old) {
    if (!std::ranges::binary_search(claims, gone)) admission_.release(destination, gone.first, gone.second);
  }
}

}  // namespace fabric::registry
