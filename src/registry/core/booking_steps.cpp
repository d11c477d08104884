#include "registry/core/booking_steps.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "registry/planning/booking_terms.h"
#include "registry/planning/rights.h"

namespace fabric::registry {
namespace {

constexpr std::string_view kByBooking = " (booking)";

// A take that fails has fetched for seconds, and raised an alarm.
constexpr Nanos kRestAfterFailure = 5s;

}  // namespace

std::string next_salvo_id(const pb::Booking& booking) {
  return fmt::format("booking-{:016x}-{}", booking.serial(), booking.salvos() + 1);
}

std::string sender_for(const pb::Booking& booking) {
  return fmt::format("\"{}\" of {}{}", booking.name(), user_of(booking.who()), kByBooking);
}

BookingSteps::Step& BookingSteps::step_of(BookedEdge edge, int place) {
  pb::Booking::Route& route = *booking.mutable_routes(place);
  return edge == BookedEdge::start ? *route.mutable_start() : *route.mutable_end();
}

void BookingSteps::set(Step& step, Step::State state, const std::string& reason,
                       std::optional<PlantTime> time) {
  if (step.state() == state && step.reason() == reason) return;
  if (step.state() != state) step.set_time(epoch_ns(time.value_or(now_)));
  step.set_state(state);
  step.set_reason(reason);
  changed_ = true;
}

void BookingSteps::follow_record() {
  const History& history = context_.state.history();
  if (const SalvoKey key = digest(next_salvo_id(booking)); history.knows(key)) {
    // Anyone may have used the id up.
    if (const auto salvo = history.record(key); salvo && salvo->result.who.ends_with(kByBooking))
      note_sent(*salvo);
    booking.set_salvos(booking.salvos() + 1);
    changed_ = true;
  }
  for (int place = 0; place < booking.routes_size(); ++place) {
    for (const BookedEdge edge : {BookedEdge::start, BookedEdge::end}) {
      if (Step& step = step_of(edge, place); step.state() == Step::SENT)
        follow(step, hold_.routes[place].destination,
               edge == BookedEdge::start ? hold_.start() : hold_.end());
    }
  }
}

// A route's end is sent only once its start is final, so a salvo is for the first step that is not.
void BookingSteps::note_sent(const Record& salvo) {
  std::set<DestinationId> sent;
  for (const RouteResult& route : salvo.result.routes) sent.insert(route.destination);
  for (int place = 0; place < booking.routes_size(); ++place) {
    Step& step =
        step_of(is_final(booking.routes(place).start()) ? BookedEdge::end : BookedEdge::start, place);
    if (step.state() != Step::WAITING || !sent.contains(hold_.routes[place].destination)) continue;
    step.set_salvo(salvo.result.id);
    set(step, Step::SENT, step.reason());  // which says why it is late
  }
}

void BookingSteps::follow(Step& step, DestinationId destination, PlantTime due) {
  const auto salvo = context_.state.history().record(digest(step.salvo()));
  const std::span<const RouteResult> routes =
      salvo ? std::span(salvo->result.routes) : std::span<const RouteResult>();
  const auto route = std::ranges::find(routes, destination, &RouteResult::destination);
  if (route == routes.end() || destination == kNoDestination ||
      is_one_of(route->state, {TakeState::unknown, TakeState::lost}))
    return set(step, Step::LEFT, "nobody can say whether it cut");
  if (is_pending(route->state) || route->state == TakeState::withdrawn) return;
  if (is_one_of(route->state, {TakeState::cut, TakeState::resumed})) {
    const FrameNumber frame = route->aired_from.value != 0 ? route->aired_from : route->frame;
    const bool is_late = salvo->result.asked >= due;
    return set(step, Step::CUT, is_late ? step.reason() : "",
               due_at(context_.plant.destinations[destination], frame));
  }
  if (route->state == TakeState::replaced) return set(step, Step::LEFT, "another take replaced it");
  // An operator's cancel is final. A lock that came in the last moment may go again in time.
  const bool may_retry = !is_called_off(route->state) || !salvo->locks.empty();
  set(step, may_retry ? Step::WAITING : Step::LEFT, route->reason);
  if (route->state != TakeState::failed) step.clear_time();
}

void BookingSteps::note_refusal(BookedEdge edge, int place, const std::string& reason) {
  set(step_of(edge, place), Step::WAITING, reason);
}

std::optional<std::string> BookingSteps::start_to_cancel() const {
  if (now_ < hold_.end()) return std::nullopt;
  for (const pb::Booking::Route& route : booking.routes()) {
    const auto salvo = route.start().state() == Step::SENT
                           ? context_.state.history().record(digest(route.start().salvo()))
                           : nullptr;
    if (salvo && std::ranges::count(salvo->result.routes, TakeState::accepted, &RouteResult::state) != 0)
      return salvo->result.id;
  }
  return std::nullopt;
}

std::map<int, RouteRequest> BookingSteps::takes_due(BookedEdge edge) {
  std::map<int, RouteRequest> takes;
  if (now_ < (edge == BookedEdge::start ? std::min(hold_.start(), hold_.end()) : hold_.end()) - kBookingLead)
    return takes;
  const std::string forbidden =
      edge == BookedEdge::start ? check_booker(context_, booking, hold_.routes) : "";
  for (int place = 0; place < booking.routes_size(); ++place) {
    Step& step = step_of(edge, place);
    if (step.state() != Step::WAITING || abs(now_ - PlantTime{Nanos{step.time()}}) < kRestAfterFailure)
      continue;
    if (!forbidden.empty()) {
      set(step, Step::LEFT, forbidden);
    } else if (auto take = edge == BookedEdge::start ? start_take(place) : end_take(place)) {
      takes.emplace(place, std::move(*take));
    }
  }
  return takes;
}

// A lock that stands at the due time wins for good, so that lifting one never makes a cut by itself.
bool BookingSteps::is_held_by_lock(Step& step, DestinationId destination, PlantTime due) {
  const auto& lock = context_.state.timeline(destination).lock;
  if (lock) set(step, now_ < due ? Step::WAITING : Step::LEFT, describe(*lock));
  return lock != nullptr;
}

bool BookingSteps::was_switched_by_hand(const RouteRequest& route) const {
  const Timeline& timeline = context_.state.timeline(route.destination);
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const LevelCut& cut = timeline.level_cuts[level];
    if (route.flows[level] == kKeepFlow || cut.due <= hold_.start()) continue;
    const auto salvo = context_.state.history().record(cut.salvo);
    if (!salvo || !salvo->result.who.ends_with(kByBooking)) return true;
  }
  return false;
}

std::optional<RouteRequest> BookingSteps::start_take(int place) {
  const RouteRequest& route = hold_.routes[place];
  Step& step = step_of(BookedEdge::start, place);
  if (now_ >= hold_.end() - kBookingLead) {
    set(step, Step::LEFT,
        step.reason().empty() ? "the booking ended before it could be taken" : step.reason());
  } else if (!route.refusal.empty()) {
    set(step, Step::WAITING, route.refusal);
  } else if (was_switched_by_hand(route)) {
    set(step, Step::LEFT, "it was switched by hand meanwhile");
  } else if (!is_held_by_lock(step, route.destination, hold_.start())) {
    // A late start must not land on top of an operator's take that is under way.
    const auto is_by_hand = [&](const Take& take) {
      const auto salvo = context_.state.history().record(take.key);
      return take.immediate && (!salvo || !salvo->result.who.ends_with(kByBooking));
    };
    if (now_ < hold_.start() ||
        (!under_way_.is_changing(route.destination) &&
         std::ranges::none_of(context_.state.timeline(route.destination).takes, is_by_hand)))
      return route;
  }
  return std::nullopt;
}

// The next booking has the same flow there, and may have started already.
bool BookingSteps::is_carried_on(DestinationId destination, std::size_t level, FlowId flow) const {
  const PlantTime time = std::max(now_, hold_.end());
  const auto has_it = [&](const RouteRequest& route) {
    return route.destination == destination && route.flows[level] == flow;
  };
  return std::ranges::any_of(context_.booked.holds(), [&](const auto& each) {
    const BookedLoad::Hold& next = each.second;
    return next.start() <= time && time < next.end() && std::ranges::any_of(next.routes, has_it);
  });
}

// It takes off only what it put on, or somebody did for it by hand.
std::optional<RouteRequest> BookingSteps::end_take(int place) {
  const Step& start = booking.routes(place).start();
  Step& step = step_of(BookedEdge::end, place);
  RouteRequest route = hold_.routes[place];
  if (!is_final(start)) return std::nullopt;
  if (route.destination == kNoDestination || (hold_.end() <= hold_.start() && start.state() != Step::CUT)) {
    set(step, Step::LEFT, route.refusal);
    return std::nullopt;
  }
  if (under_way_.is_changing(route.destination)) return std::nullopt;
  const Flows wanted =
      wanted_at(context_.state.timeline(route.destination),
                first_due(context_.plant.destinations[route.destination], std::max(now_, hold_.end())));
  bool carried_on = false;
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const bool plays = is_flow(route.flows[level]) && route.flows[level] == wanted[level];
    const bool stays = plays && is_carried_on(route.destination, level, wanted[level]);
    if (!plays || stays) route.flows[level] = kKeepFlow;
    carried_on = carried_on || stays;
  }
  if (keeps_all(route.flows)) {
    // Until the end, the next booking may yet be cancelled, or the route be taken by hand.
    if (now_ >= hold_.end())
      set(step, Step::LEFT,
          carried_on ? "the next booking has the same route" : "it had other sources by then");
    return std::nullopt;
  }
  if (is_held_by_lock(step, route.destination, hold_.end())) return std::nullopt;
  return route_after(context_.plant, route, booking.then());
}

}  // namespace fabric::registry
