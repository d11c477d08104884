#include "registry/planning/booking_terms.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "plant/source_levels.h"
#include "registry/planning/booked_room.h"
#include "registry/planning/rights.h"

namespace fabric::registry {
namespace {

// Its start must have been settled before its end is scheduled.
constexpr Nanos kShortestBooking = 2 * kBookingLead;

// A start that was "now" when it was typed has passed by the time that it is judged.
constexpr Nanos kJustPast = 1min;

const pb::Booking* open_booking(const Context& context, std::string_view name) {
  const auto found = context.state.bookings()->find(name);
  return found != context.state.bookings()->end() && is_open(*found->second) ? found->second.get() : nullptr;
}

// As with a lock, another's needs an override, and also the right to each of its destinations.
std::string check_owner(const Context& context, const SalvoRequest& request, const pb::Booking& booking) {
  if (user_of(request.who) == user_of(booking.who())) return {};
  if (!request.override_locks)
    return fmt::format("it is {}; only an override changes another's",
                       describe_booking(context.plant, booking));
  const pb::User* user = request.caller.is_anyone() ? nullptr : user_behind(context, request.caller);
  for (const pb::Booking::Route& route : booking.routes()) {
    if (std::string refusal = user != nullptr ? check_may_switch(*user, route.destination()) : "";
        !refusal.empty())
      return refusal;
  }
  return {};
}

std::string set_routes(const Plant& plant, const SalvoRequest& request, pb::Booking& booking) {
  if (request.routes.size() > kMaxBookingRoutes)
    return fmt::format("a booking has at most {} routes", kMaxBookingRoutes);
  booking.clear_routes();
  std::set<DestinationId> listed;
  for (const RouteRequest& route : request.routes) {
    if (!route.refusal.empty()) return route.refusal;
    const auto is_known = [&](FlowId flow) { return !is_flow(flow) || plant.has_flow(flow); };
    if (route.destination >= plant.destinations.size() || !std::ranges::all_of(route.flows, is_known) ||
        route.flows.size() != plant.destinations[route.destination].levels.size())
      return "a route names something that the plant lacks";
    const std::string& name = plant.destinations[route.destination].name;
    if (!listed.insert(route.destination).second) return fmt::format("\"{}\" is named twice", name);
    if (std::ranges::any_of(route.flows,
                            [&](FlowId flow) { return is_flow(flow) && plant.flows[flow].spare; }))
      return fmt::format("\"{}\" would take a spare input, which may have another stream by then", name);
    *booking.add_routes() = name_route(plant, route);
  }
  return {};
}

std::string check_change(const pb::Booking& booking, const pb::Booking& changes, bool has_routes,
                         PlantTime now) {
  if (booking.cancelled() != 0 || end_of(booking) - kBookingLead <= now ||
      std::ranges::any_of(booking.routes(), [](const auto& route) { return !route.end().salvo().empty(); }))
    return "the booking is already ending";
  if (has_begun(booking, now) && (has_routes || (changes.has_start() && changes.start() != booking.start())))
    return "the booking has begun, so its start and routes stay; cancel it and make another";
  return {};
}

std::string check_times(const Context& context, const pb::Booking& booking, bool has_new_start) {
  const PlantTime now = context.time();
  const auto shown = [&](PlantTime time) { return context.plant.time_zone.format("%F %T", time); };
  if (!booking.has_end() || booking.routes().empty())
    return "there is no such booking to change, and a new one needs an end and routes";
  if (has_new_start && start_of(booking) < now - kJustPast)
    return fmt::format("its start, {}, is past", shown(start_of(booking)));
  if (end_of(booking) < std::max(now, start_of(booking)) + kShortestBooking)
    return fmt::format("its end, {}, must be at least {} s after its start, and from now",
                       shown(end_of(booking)), kShortestBooking / 1s);
  return end_of(booking) > now + timing::kHorizon ? "its end is more than a year away" : "";
}

std::string check_count(const BookedLoad& load, const pb::Booking& booking) {
  std::size_t bookings = 1;
  std::size_t routes = booking.routes().size();
  for (const auto& [name, hold] : load.holds()) {
    if (name == booking.name()) continue;
    ++bookings;
    routes += hold.routes.size();
  }
  if (bookings <= kMaxOpenBookings && routes <= kMaxBookedRoutes) return {};
  return fmt::format("there is room for {} bookings that have yet to end, with {} routes", kMaxOpenBookings,
                     kMaxBookedRoutes);
}

std::string check_each_route(const Plant& plant, BookedLoad& load, const BookedLoad::Hold& hold) {
  const std::string& then = hold.booking->then();
  if (!then.empty() && !plant.source_ids.contains(then))
    return fmt::format("the plant has no source \"{}\"", then);
  for (const RouteRequest& route : hold.routes) {
    std::string refusal = route.refusal;
    if (refusal.empty()) refusal = load.check_alone(route);
    if (refusal.empty()) refusal = load.check_alone(route_after(plant, route, then));
    if (!refusal.empty()) return refusal;
  }
  return {};
}

// Two bookings may have one destination at once, if each has other levels of it.
std::string check_destinations(const Plant& plant, const BookedLoad& load, const BookedLoad::Hold& hold) {
  std::map<DestinationId, const Route*> own;
  for (const RouteRequest& route : hold.routes) own[route.destination] = &route.flows;
  const auto either_keeps = [](FlowId one, FlowId other) { return one == kKeepFlow || other == kKeepFlow; };
  for (const auto& [name, other] : load.holds()) {
    if (name == hold.booking->name() ||
        std::max(hold.start(), other.start()) >= std::min(hold.end(), other.end()))
      continue;
    for (const RouteRequest& route : other.routes) {
      const auto mine = own.find(route.destination);
      if (mine != own.end() && !std::ranges::equal(*mine->second, route.flows, either_keeps))
        return fmt::format("\"{}\" is in {}", plant.destinations[route.destination].name,
                           describe_booking(plant, *other.booking));
    }
  }
  return {};
}

std::string check_links(const BookedLoad& load, const BookedLoad::Hold& hold, PlantTime now) {
  std::string clash;
  for (const auto& [way, streams] : hold.footprint) {
    load.find_shortages({way, std::max(now, hold.start()), hold.end(), streams, 0, hold.booking->name()},
                        [&](const BookedLoad::Shortage& shortage) {
                          clash = load.describe(shortage);
                          return true;
                        });
    if (!clash.empty()) break;
  }
  return clash;
}

// What plays now with no booking will probably have gone by its start, so that refuses only one that is due.
std::string check_unbooked(Context& context, const BookedLoad::Hold& hold, bool is_due,
                           std::string& warning) {
  BookedLoad& load = booked_load(context);
  const FlowTrees& trees = context.reservations.admission().trees();
  const auto is_tight = [&](const BookedLoad::Footprint::value_type& each) {
    std::int64_t most = trees.load(each.first) + load.most_on(each.first);
    for (const BookedLoad::Stream& stream : each.second) most += load.rate_of(stream);
    return most > load.room_on(each.first);
  };
  if (std::ranges::none_of(hold.footprint, is_tight)) return {};
  const std::string risk = find_risks(context.plant, load, std::bind_front(&State::timeline, &context.state),
                                      context.time(), &hold)[hold.booking->name()];
  if (!is_due && !risk.empty()) warning = "unless routes change by then, " + risk;
  return is_due ? risk : "";
}

std::string book(Context& context, const SalvoRequest& request, const pb::Booking* old,
                 BookingVerdict& verdict) {
  const PlantTime now = context.time();
  const auto& asked = std::get<ask::Book>(request.intent);
  pb::Booking& booking = verdict.booking;
  pb::Booking changes;
  if (!changes.ParseFromString(asked.changes)) return "the booking's terms cannot be read";
  std::string refusal = old != nullptr ? check_change(*old, changes, !request.routes.empty(), now) : "";
  if (refusal.empty() && !request.routes.empty()) refusal = set_routes(context.plant, request, booking);
  if (!refusal.empty()) return refusal;
  if (old == nullptr) {
    booking.set_name(asked.name);
    booking.set_serial(digest(fmt::format("{} {}", request.id, epoch_ns(now))));
    booking.set_start(epoch_ns(now));
  }
  booking.MergeFrom(changes);
  booking.set_who(request.who);  // so it always acts within the limits of whoever chose its terms
  booking.set_changed(epoch_ns(now));
  const bool has_new_start = old == nullptr || old->start() != booking.start();
  if (refusal = check_times(context, booking, has_new_start); !refusal.empty()) return refusal;
  if (has_new_start) booking.set_start(std::max(booking.start(), epoch_ns(now)));

  BookedLoad& load = booked_load(context);
  const BookedLoad::Hold hold = load.hold_of(std::make_shared<const pb::Booking>(booking));
  refusal = check_booker(context, booking, hold.routes);
  if (refusal.empty()) refusal = check_count(load, booking);
  if (refusal.empty()) refusal = check_each_route(context.plant, load, hold);
  if (refusal.empty()) refusal = check_destinations(context.plant, load, hold);
  if (refusal.empty()) refusal = check_links(load, hold, now);
  if (refusal.empty())
    refusal = check_unbooked(context, hold, has_new_start && hold.is_due(now), verdict.result.reason);
  return refusal;
}

std::string judge_terms(Context& context, const SalvoRequest& request, BookingVerdict& verdict) {
  if (!request.refusal.empty()) return request.refusal;
  const auto* asked = std::get_if<ask::Book>(&request.intent);
  const pb::Booking* old = open_booking(context, subject_of(request.intent));
  if (old != nullptr) {
    if (asked != nullptr && asked->is_new)
      return "that name is taken by " + describe_booking(context.plant, *old);
    if (std::string refusal = check_owner(context, request, *old); !refusal.empty()) return refusal;
    verdict.booking = *old;
  }
  if (asked != nullptr) return book(context, request, old, verdict);
  if (old == nullptr || old->cancelled() != 0) return "no booking of that name is still to end";
  cancel_booking(verdict.booking, request.who, context.time());
  return {};
}

}  // namespace

BookingVerdict judge_booking(Context& context, const std::shared_ptr<const SalvoRequest>& request) {
  BookingVerdict verdict{.result = blank_result(*request, context.time())};
  if (std::string refusal = judge_terms(context, *within_rights(context, request), verdict);
      !refusal.empty()) {
    verdict.result.outcome = Outcome::rejected;
    verdict.result.refusal = Refusal::invalid;
    verdict.result.reason = std::move(refusal);
  }
  return verdict;
}

bool has_begun(const pb::Booking& booking, PlantTime now) {
  return start_of(booking) - kBookingLead <= now || booking.salvos() > 0;
}

void cancel_booking(pb::Booking& booking, const std::string& who, PlantTime now) {
  booking.set_cancelled(epoch_ns(now));
  booking.set_cancelled_by(who);
  if (has_begun(booking, now)) return;
  for (pb::Booking::Route& route : *booking.mutable_routes()) {
    route.mutable_start()->set_state(pb::Booking::Step::LEFT);
    route.mutable_end()->set_state(pb::Booking::Step::LEFT);
  }
}

RouteRequest route_after(const Plant& plant, const RouteRequest& booked, const std::string& then) {
  const auto source = plant.source_ids.find(then);
  RouteRequest after{booked.destination, booked.flows};
  for (std::size_t level = 0; level < after.flows.size(); ++level) {
    if (after.flows[level] == kKeepFlow) continue;
    after.flows[level] =
        source == plant.source_ids.end()
            ? kNoFlow
            : flow_on_level(plant, source->second, plant.destinations[booked.destination].levels[level].name);
  }
  return after;
}

}  // namespace fabric::registry
