#include "registry/planning/swaps.h"

namespace fabric::registry {

std::string Swaps::check(std::size_t place, const Route& whole, std::span<const RouteResult> earlier) {
  Reservations& reservations = context_.reservations;
  const DestinationId destination = request_.routes[place].destination;
  std::string refusal = reservations.check_prospects(destination, whole);
  if (refusal.empty() || request_.frame) return refusal;

  const std::size_t before = let_go_.size();
  const auto let_go = [&](std::size_t route, FlowId flow) {
    if (reservations.let_go(request_.routes[route].destination, flow)) let_go_.emplace_back(route, flow);
  };
  for (const FlowId flow : replaced_by(place)) {
    let_go(place, flow);
    for (const std::size_t other : take_sharers(flow)) {
      if (other < place ? earlier[other].state == TakeState::accepted : doubted_.empty() || !doubted_[other])
        let_go(other, flow);
    }
  }
  refusal = reservations.check_prospects(destination, whole);
  if (!refusal.empty() && let_go_of_earlier(earlier.first(place)))
    refusal = reservations.check_prospects(destination, whole);
  for (; !refusal.empty() && let_go_.size() > before; let_go_.pop_back())
    reservations.keep(request_.routes[let_go_.back().first].destination, let_go_.back().second);
  return refusal;
}

// They fitted beside their old flows, and are accepted whatever becomes of this route.
bool Swaps::let_go_of_earlier(std::span<const RouteResult> earlier) {
  bool any = false;
  for (; freed_ < earlier.size(); ++freed_) {
    if (earlier[freed_].state != TakeState::accepted) continue;
    for (const FlowId flow : replaced_by(freed_))
      any = context_.reservations.let_go(earlier[freed_].destination, flow) || any;
  }
  return any;
}

bool Swaps::counted_on_any_rejected(std::span<const RouteResult> results) const {
  return std::ranges::any_of(
      let_go_, [&](const auto& each) { return results[each.first].state != TakeState::accepted; });
}

Route Swaps::replaced_by(std::size_t place) const {
  const RouteRequest& route = request_.routes[place];
  if (route.destination >= context_.state.destinations()) return {};
  const Timeline& timeline = context_.state.timeline(route.destination);
  if (route.flows.size() != timeline.base.size()) return {};
  Flows after = timeline.base;
  overlay(after, route.flows);
  return replaced_in(timeline, after);
}

// Only once for each flow, so that the work stays linear.
std::vector<std::size_t> Swaps::take_sharers(FlowId flow) {
  if (!sharers_) {
    sharers_.emplace();
    for (std::size_t place = 0; place < request_.routes.size(); ++place) {
      for (const FlowId replaced : replaced_by(place)) (*sharers_)[replaced].push_back(place);
    }
  }
  return std::exchange((*sharers_)[flow], {});
}

}  // namespace fabric::registry
