#include "registry/planning/booked_room.h"

#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

// The route's streams on booked ways, but for those that it has a booking for.
BookedLoad::Footprint unbooked_part(BookedLoad& load, const RouteRequest& route, PlantTime now) {
  BookedLoad::Footprint footprint;
  for (const FlowId flow : whole_flows(route.flows)) {
    if (!is_flow(flow) || load.is_booked(route.destination, flow, now)) continue;
    for (const Plane plane : kPlanes) {
      for (const BookedLoad::Way way : load.ways_to(route.destination, {flow, plane})) {
        if (!load.holds_on(way).empty()) footprint[way].emplace(flow, plane);
      }
    }
  }
  return footprint;
}

// The streams that leave each way once the route has cut, since nothing else holds them there.
BookedLoad::Footprint freed_by(const Context& context, BookedLoad& load, const FlowTrees& trees,
                               const RouteRequest& route) {
  const Flows& before = context.state.timeline(route.destination).base;
  Flows after = before;
  overlay(after, route.flows);
  BookedLoad::Footprint freed;
  for (const FlowId flow : whole_flows(before)) {
    for (const Plane plane : kPlanes) {
      for (const BookedLoad::Way way : load.ways_to(route.destination, {flow, plane})) {
        if (uses_flow(after, flow) || trees.holders(way, flow, plane) != 1) break;
        freed[way].emplace(flow, plane);
      }
    }
  }
  return freed;
}

// The accounts give a way's whole load. What is there for a booking goes with that booking, and the rest
// stays.
BookedLoad::Trial trial_of(const BookedLoad& load, const FlowTrees& trees, BookedLoad::Way way, PlantTime now,
                           const BookedLoad::Streams& added, const BookedLoad::Streams& freed) {
  std::map<BookedLoad::Stream, bool> stays;
  for (const BookedLoad::Hold* hold : load.holds_on(way)) {
    for (const BookedLoad::Stream& stream : hold->footprint.at(way))
      stays.try_emplace(stream, true).first->second &= !hold->is_due(now);
  }
  for (const BookedLoad::Stream& stream : freed) stays[stream] = false;
  for (const BookedLoad::Stream& stream : added) stays[stream] = true;
  BookedLoad::Trial trial{
      .way = way, .from = now, .beside = added, .more = trees.load(way) - load.lent_on(way)};
  for (const auto& [stream, does_stay] : stays) {
    if (trees.holders(way, stream.first, stream.second) == 0) continue;
    trial.more -= load.rate_of(stream);
    if (does_stay) trial.beside.insert(stream);
  }
  return trial;
}

}  // namespace

BookedLoad& booked_load(Context& context) {
  context.booked.follow(context.state.bookings(), context.catalog);
  return context.booked;
}

std::string check_booked_room(Context& context, const SalvoRequest& request, const RouteRequest& route,
                              PlantTime instant, std::string& warning) {
  BookedLoad& load = booked_load(context);
  if (load.holds().empty()) return {};
  const PlantTime now = context.time();
  std::string due;
  std::map<PlantTime, std::string> later;
  for (const auto& [way, added] : unbooked_part(load, route, now)) {
    const FlowTrees& trees = context.reservations.admission().trees();
    // A cue holds the room of its old flows and its new from the moment that it is accepted.
    const BookedLoad::Streams freed =
        request.frame ? BookedLoad::Streams() : freed_by(context, load, trees, route)[way];
    std::int64_t most = trees.load(way) + load.most_on(way);
    for (const BookedLoad::Stream& stream : added) most += load.rate_of(stream);
    for (const BookedLoad::Stream& stream : freed) most -= load.rate_of(stream);
    if (most <= load.room_on(way)) continue;
    const auto note = [&, &added = added](const BookedLoad::Shortage& shortage) {
      bool needs_room = false;
      bool is_first = false;  // to bring one of those streams over the link
      for (const BookedLoad::Stream& stream : added) {
        if (shortage.booked.contains(stream)) continue;
        needs_room = true;
        is_first = is_first || trees.holders(shortage.way, stream.first, stream.second) == 0;
      }
      if (!needs_room || shortage.holds.empty()) return false;
      (is_first && shortage.from - kBookingLead <= instant ? due : later[shortage.from]) =
          load.describe(shortage);
      return true;
    };
    load.find_shortages(trial_of(load, trees, way, now, added, freed), note);
  }
  if (!due.empty() && !(request.override_locks && request.seen_locks.empty()))
    return "the room is booked: " + due;
  if (!due.empty()) add_warning(warning, "overrode a booking: " + due);
  if (due.empty() && !later.empty())
    add_warning(warning, "switch this away in time, or a booking cannot start: " + later.begin()->second);
  return {};
}

}  // namespace fabric::registry
