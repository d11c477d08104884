#include "registry/core/booking_steps.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "registry/planning/booking_terms.h"
#include "registry/planning/rights.h"
#include "registry/planning/sources.h"
#include "registry/state/restored.h"
#include "registry/state/take_failures.h"

namespace fabric::registry {
namespace {

// A take that fails has fetched for seconds, and raised an alarm. One whose source was absent needs no rest,
// since it is refused until that is back.
constexpr Nanos kRestAfterFailure = 5s;

// These begin an end's reason. After the first, `then` is tried again once the booking has left the link.
constexpr std::string_view kThenRefused = "disconnected instead: ";
constexpr std::string_view kThenFailed = "disconnected, since what was to follow failed: ";

const RouteResult* route_in(const Record* salvo, DestinationId destination) {
  if (salvo == nullptr || destination == kNoDestination) return nullptr;
  const auto route = std::ranges::find(salvo->result.routes, destination, &RouteResult::destination);
  return route == salvo->result.routes.end() ? nullptr : &*route;
}

bool has_cut(const RouteResult& route) {
  return is_one_of(route.state, {TakeState::cut, TakeState::resumed});
}

PlantTime time_of_cut(const Plant& plant, const RouteResult& route) {
  return due_at(plant.destinations[route.destination],
                route.aired_from.value != 0 ? route.aired_from : route.frame);
}

bool is_a_restore(const Record& salvo) { return salvo.result.id == restore_id(salvo.result.asked); }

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
      if (step_of(edge, place).state() == Step::SENT) follow(edge, place);
    }
  }
}

// A route's end is sent only once its start is final, so a salvo is for the first step that is not.
void BookingSteps::note_sent(const Record& salvo) {
  for (int place = 0; place < booking.routes_size(); ++place) {
    Step& step =
        step_of(is_final(booking.routes(place).start()) ? BookedEdge::end : BookedEdge::start, place);
    const RouteResult* route = route_in(&salvo, hold_.routes[place].destination);
    if (is_final(step) || route == nullptr) continue;
    std::string reason = step.reason();  // which says why it is late
    if (has_sent_end(place)) {
      if (route->state == TakeState::rejected) continue;
      reason = reason.starts_with(kThenRefused)
                   ? "it was disconnected first: " + reason.substr(kThenRefused.size())
                   : "it cut over a take that came just before it, and put that back";
    }
    step.set_salvo(salvo.result.id);
    set(step, Step::SENT, reason);
  }
}

void BookingSteps::follow(BookedEdge edge, int place) {
  Step& step = step_of(edge, place);
  const bool is_end = edge == BookedEdge::end;
  const auto salvo = context_.state.history().record(digest(step.salvo()));
  const RouteResult* route = route_in(salvo.get(), hold_.routes[place].destination);
  if (route == nullptr || is_one_of(route->state, {TakeState::unknown, TakeState::lost}))
    return set(step, Step::LEFT, "nobody can say whether it cut");
  if (is_pending(route->state) || route->state == TakeState::withdrawn) return;
  if (has_cut(*route)) {
    if (is_end) return follow_end_cut(place, salvo->result, *route);
    const bool is_late = salvo->result.asked >= hold_.start();
    return set(step, Step::CUT, is_late ? step.reason() : "", time_of_cut(context_.plant, *route));
  }
  if (route->state == TakeState::replaced) return set(step, Step::LEFT, "another take replaced it");
  const bool has_failed = route->state == TakeState::failed;
  if (is_end && is_called_off(route->state) && route->reason.ends_with(kByBooking)) {
    set(step, Step::WAITING, "");  // it made way, and is judged afresh
  } else if (is_end && has_failed && !booking.then().empty() && !step.reason().starts_with(kThenFailed)) {
    set(step, Step::WAITING, std::string(kThenFailed) + route->reason);  // the link is owed now, so no rest
  } else {
    // An operator's cancel is final. A lock that came in the last moment may go again in time.
    const bool may_retry = !is_called_off(route->state) || !salvo->locks.empty();
    set(step, may_retry ? Step::WAITING : Step::LEFT, route->reason);
    if (has_failed && !route->reason.starts_with(kSourceWasAbsent)) return;
  }
  step.clear_time();
}

// The salvo was a forecast, so the end is closed only on what then plays.
void BookingSteps::follow_end_cut(int place, const SalvoResult& salvo, const RouteResult& cut) {
  Step& step = step_of(BookedEdge::end, place);
  const RouteRequest& booked = hold_.routes[place];
  const Timeline& timeline = context_.state.timeline(booked.destination);
  const Flows wanted = wanted_at(timeline, first_due(context_.plant.destinations[booked.destination], now_));
  const Route after = route_after(context_.plant, booked, booking.then()).flows;
  for (std::size_t level = 0; level < after.size(); ++level) {
    const FlowId flow = booked.flows[level];
    if (timeline.base[level] != flow || after[level] == flow || !is_to_release(place, level) ||
        timeline.level_cuts[level].due >= hold_.end())
      continue;
    if (wanted[level] != flow) return;  // it was left to another's take, which may yet fail
    set(step, Step::WAITING, "");
    return step.clear_time();
  }
  if (sequel_to_end(place)) return;
  std::string reason = salvo.asked >= hold_.end() ? step.reason() : "";
  if (!booking.then().empty() && !context_.plant.source_ids.contains(booking.then()))
    reason = fmt::format("{}the plant no longer has \"{}\"", kThenRefused, booking.then());
  set(step, Step::CUT, reason, time_of_cut(context_.plant, cut));
}

// What is still owed just after the end has cut: `then`, if it lacked only the booking's own room, or a take
// that came too near for the end to be cancelled. Later than that, a cut would take the gallery by surprise.
std::optional<RouteRequest> BookingSteps::sequel_to_end(int place) const {
  const Plant& plant = context_.plant;
  const Step& step = booking.routes(place).end();
  const RouteRequest& booked = hold_.routes[place];
  const auto salvo = context_.state.history().record(digest(step.salvo()));
  const RouteResult* cut = route_in(salvo.get(), booked.destination);
  if (cut == nullptr || !has_cut(*cut)) return std::nullopt;
  const Destination& destination = plant.destinations[booked.destination];
  const Timeline& timeline = context_.state.timeline(booked.destination);
  if (timeline.lock || now_ > time_of_cut(plant, *cut) + destination.link_offset + kBookingLead)
    return std::nullopt;
  const Flows wanted = wanted_at(timeline, first_due(destination, now_));
  const Route after = route_after(plant, booked, booking.then()).flows;
  RouteRequest sequel{booked.destination, Route(after.size(), kKeepFlow)};
  for (const LevelChange& change : cut->levels) {
    const std::size_t level = change.level;
    if (level >= after.size() || wanted[level] != change.to ||
        booked_next(booked.destination, level) != kKeepFlow)
      continue;
    FlowId owed = change.to;
    if (salvo->result.asked >= hold_.end()) {
      if (step.reason().starts_with(kThenRefused)) owed = after[level];
    } else if (change.from != booked.flows[level]) {
      // A spare input may have another stream by now.
      if (!is_flow(change.from) || (plant.has_flow(change.from) && !plant.flows[change.from].spare))
        owed = change.from;
    }
    if (owed != change.to) sequel.flows[level] = owed;
  }
  return keeps_all(sequel.flows) ? std::nullopt : std::optional(sequel);
}

void BookingSteps::note_refusal(BookedEdge edge, int place, const std::string& reason) {
  if (!has_sent_end(place)) set(step_of(edge, place), Step::WAITING, reason);
}

void BookingSteps::note_disconnect(int place, const std::string& reason) {
  note_refusal(BookedEdge::end, place, std::string(kThenRefused) + reason);
}

// Whether the end, which has yet to cut, would by then take off something other than the booking's.
bool BookingSteps::would_displace(int place) const {
  const RouteRequest& booked = hold_.routes[place];
  if (!has_sent_end(place) || booked.destination == kNoDestination) return false;
  const Timeline& timeline = context_.state.timeline(booked.destination);
  const auto own = std::ranges::find(timeline.takes, digest(booking.routes(place).end().salvo()), &Take::key);
  if (own == timeline.takes.end() || own->immediate || own->closing) return false;
  Flows before = timeline.base;
  for (auto take = timeline.takes.begin(); take != timeline.takes.end(); ++take) {
    if (!take->yields && (take < own || take->immediate)) overlay(before, take->flows);
  }
  for (std::size_t level = 0; level < before.size(); ++level) {
    if (own->flows[level] != kKeepFlow && before[level] != booked.flows[level]) return true;
  }
  return false;
}

// Such a take would keep the booked source on air until it had failed, a second after the end.
bool BookingSteps::end_awaits_absent_source(int place) const {
  const DestinationId destination = hold_.routes[place].destination;
  if (!has_sent_end(place) || destination == kNoDestination) return false;
  const Timeline& timeline = context_.state.timeline(destination);
  const auto own = std::ranges::find(timeline.takes, digest(booking.routes(place).end().salvo()), &Take::key);
  if (own == timeline.takes.end() || own->immediate || own->closing) return false;
  return std::ranges::any_of(own->flows, [&](FlowId flow) {
    return is_flow(flow) && !context_.plant.flows[whole_flow(flow)].spare &&
           !absence(context_, whole_flow(flow)).empty();
  });
}

std::optional<std::string> BookingSteps::salvo_to_cancel() const {
  for (int place = 0; place < booking.routes_size(); ++place) {
    const pb::Booking::Route& route = booking.routes(place);
    if (end_awaits_absent_source(place)) return route.end().salvo();
    if (now_ < hold_.end()) {
      if (would_displace(place)) return route.end().salvo();
    } else if (route.start().state() == Step::SENT) {
      const auto salvo = context_.state.history().record(digest(route.start().salvo()));
      if (salvo && std::ranges::count(salvo->result.routes, TakeState::accepted, &RouteResult::state) != 0)
        return salvo->result.id;
    }
  }
  return std::nullopt;
}

// A restore brings back the bookings at once, and the routes a moment later.
bool BookingSteps::is_being_restored(DestinationId destination) const {
  if (destination == kNoDestination) return false;
  return std::ranges::any_of(context_.state.timeline(destination).takes, [&](const Take& take) {
    const auto salvo = context_.state.history().record(take.key);
    return salvo && is_a_restore(*salvo);
  });
}

std::map<int, RouteRequest> BookingSteps::takes_due(BookedEdge edge) {
  std::map<int, RouteRequest> takes;
  if (now_ < (edge == BookedEdge::start ? std::min(hold_.start(), hold_.end()) : hold_.end()) - kBookingLead)
    return takes;
  const std::string forbidden =
      edge == BookedEdge::start ? check_booker(context_, booking, hold_.routes) : "";
  for (int place = 0; place < booking.routes_size(); ++place) {
    Step& step = step_of(edge, place);
    const DestinationId destination = hold_.routes[place].destination;
    if (edge == BookedEdge::end && has_sent_end(place)) {
      if (auto sequel = sequel_to_end(place); sequel && !under_way_.is_changing(destination))
        takes.emplace(place, std::move(*sequel));
      continue;
    }
    if (step.state() != Step::WAITING || abs(now_ - PlantTime{Nanos{step.time()}}) < kRestAfterFailure ||
        is_being_restored(destination))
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
    if (!salvo || !(salvo->result.who.ends_with(kByBooking) || is_a_restore(*salvo))) return true;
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

// What the next booking, which may have started already, has on that level, or kKeepFlow.
FlowId BookingSteps::booked_next(DestinationId destination, std::size_t level) const {
  const PlantTime time = std::max(now_, hold_.end());
  for (const auto& [name, next] : context_.booked.holds()) {
    if (time < next.start() || next.end() <= time) continue;
    for (const RouteRequest& route : next.routes) {
      if (route.destination == destination && route.flows[level] != kKeepFlow) return route.flows[level];
    }
  }
  return kKeepFlow;
}

// If that level has the booked flow. It takes off only what it put on, or somebody did for it by hand.
bool BookingSteps::is_to_release(int place, std::size_t level) const {
  const RouteRequest& booked = hold_.routes[place];
  if (!is_flow(booked.flows[level]) || booked_next(booked.destination, level) == booked.flows[level])
    return false;
  return booking.routes(place).start().state() == Step::CUT ||
         context_.state.timeline(booked.destination).level_cuts[level].due >= hold_.start();
}

std::optional<RouteRequest> BookingSteps::end_take(int place) {
  const Step& start = booking.routes(place).start();
  Step& step = step_of(BookedEdge::end, place);
  RouteRequest route = hold_.routes[place];
  if (!is_final(start)) return std::nullopt;
  const bool was_kept_out =
      start.state() != Step::CUT && (hold_.end() <= hold_.start() || start.reason().starts_with("locked"));
  if (route.destination == kNoDestination || was_kept_out) {
    set(step, Step::LEFT, route.refusal);
    return std::nullopt;
  }
  if (under_way_.is_changing(route.destination)) return std::nullopt;
  const Timeline& timeline = context_.state.timeline(route.destination);
  const Flows wanted = wanted_at(
      timeline, first_due(context_.plant.destinations[route.destination], std::max(now_, hold_.end())));
  const bool has_then_failed = step.reason().starts_with(kThenFailed);
  std::string why_left = "it had other sources by then";
  bool is_in_doubt = false;  // another's take has yet to cut there, and may fail
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const FlowId flow = route.flows[level];
    if (!is_flow(flow)) {
      route.flows[level] = kKeepFlow;
    } else if (!is_to_release(place, level) || wanted[level] != flow) {
      route.flows[level] = kKeepFlow;
      is_in_doubt = is_in_doubt || (timeline.base[level] == flow && wanted[level] != flow);
      if (wanted[level] == kNoFlow && has_then_failed) why_left = step.reason();
      if (wanted[level] == flow)
        why_left = booked_next(route.destination, level) == flow ? "the next booking has the same route"
                                                                 : "the booking had not put it there";
    }
  }
  if (keeps_all(route.flows)) {
    // Until the end, the next booking may yet be cancelled, or the route be taken by hand.
    if (now_ >= hold_.end() && !is_in_doubt) set(step, Step::LEFT, why_left);
    return std::nullopt;
  }
  if (is_held_by_lock(step, route.destination, hold_.end())) return std::nullopt;
  return route_after(context_.plant, route, has_then_failed ? "" : booking.then());
}

}  // namespace fabric::registry
