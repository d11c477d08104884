#include "registry/planning/swaps.h"

#include "registry/planning/unsettled.h"

namespace fabric::registry {
namespace {

// The flows of a timeline's base that it has no use for once it plays `after`.
Route replaced_in(const Timeline& timeline, const Flows& after) {
  Route replaced;
  for (const FlowId flow : whole_flows(timeline.base)) {
    const auto has_it = [flow](const auto& flows) { return uses_flow(flows, flow); };
    if (is_flow(flow) && !has_it(after) && !has_it(replaced) &&
        std::ranges::none_of(timeline.takes, has_it, &Take::flows) &&
        std::ranges::none_of(timeline.withdrawn, has_it, &Withdrawal::flows))
      replaced.push_back(flow);
  }
  return replaced;
}

}  // namespace

std::string Swaps::check(std::size_t place, const Route& whole, std::span<const RouteResult> earlier) {
  std::string refusal = check_prospects(place, whole);
  if (refusal.empty() || request_.frame) return refusal;

  const std::size_t before = let_go_.size();
  const auto count_on = [&](std::size_t route, FlowId flow) {
    if (let_go(request_.routes[route].destination, flow)) let_go_.emplace_back(route, flow);
  };
  for (const FlowId flow : replaced_by(place)) {
    count_on(place, flow);
    for (const std::size_t other : take_sharers(flow)) {
      if (other < place ? earlier[other].state == TakeState::accepted : doubted_.empty() || !doubted_[other])
        count_on(other, flow);
    }
  }
  refusal = check_prospects(place, whole);
  if (!refusal.empty() && let_go_of_earlier(earlier.first(place))) refusal = check_prospects(place, whole);
  for (; !refusal.empty() && let_go_.size() > before; let_go_.pop_back()) {
    const std::pair holding(request_.routes[let_go_.back().first].destination, let_go_.back().second);
    leaving_.erase(holding);
    context_.reservations.admission().keep(holding.first, holding.second);
  }
  if (refusal.empty()) swaps_.push_back(place);
  return refusal;
}

std::string Swaps::check_prospects(std::size_t place, Route whole) {
  Admission& admission = context_.reservations.admission();
  const DestinationId destination = request_.routes[place].destination;
  if (!assumes_worst_) {
    Outlook outlook = admission.check_prospects(destination, whole);
    if (!outlook.overbooked) return std::move(outlook.refusal);
    assume_worst();
  }
  // What the destination is about to play anyway has its room.
  const Flows wanted = wanted_at(context_.state.timeline(destination), {});
  for (std::size_t level = 0; level < whole.size() && !request_.frame; ++level) {
    const FlowId flow = whole_flow(whole[level]);
    if (flow != whole_flow(wanted[level]) ||
        flow == whole_flow(context_.state.timeline(destination).base[level]))
      continue;
    whole[level] = kNoFlow;
    swaps_.push_back(place);
  }
  return admission.check_prospects(destination, whole).refusal;
}

// Only a swap overbooks a link on purpose. It may yet be called off, and this leader may not have seen it.
void Swaps::assume_worst() {
  assumes_worst_ = true;
  std::vector<Unsettled> flows;
  for (const DestinationId destination : unsettled_destinations(context_)) {
    for (Unsettled each : unsettled_flows(context_, destination)) {
      if (leaving_.contains({destination, each.flow})) --each.reservations;
      unsettled_.emplace(destination, each.flow);
      flows.push_back(each);
    }
  }
  context_.reservations.admission().assume_worst(flows);
}

bool Swaps::let_go(DestinationId destination, FlowId flow) {
  const bool lets_go = context_.reservations.held(destination, flow) > 0 &&
                       !unsettled_.contains({destination, flow}) &&
                       leaving_.emplace(destination, flow).second;
  if (lets_go) context_.reservations.admission().let_go(destination, flow);
  return lets_go;
}

std::vector<std::size_t> Swaps::finish() {
  Admission& admission = context_.reservations.admission();
  admission.clear_assumptions();
  for (const auto& [destination, flow] : std::exchange(leaving_, {})) admission.keep(destination, flow);
  return std::move(swaps_);
}

// They fitted beside their old flows, and are accepted whatever becomes of this route.
bool Swaps::let_go_of_earlier(std::span<const RouteResult> earlier) {
  bool any = false;
  for (; freed_ < earlier.size(); ++freed_) {
    if (earlier[freed_].state != TakeState::accepted) continue;
    for (const FlowId flow : replaced_by(freed_)) any = let_go(earlier[freed_].destination, flow) || any;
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
