#include "registry/planning/booked_load.h"

#include <fmt/format.h>

#include "plant/bookable.h"
#include "plant/channel_map.h"
#include "plant/region.h"
#include "plant/source_levels.h"
#include "plant/timing.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMostNamed = 4;

std::string join_some(const std::vector<std::string>& items) {
  const std::size_t shown = std::min(items.size(), kMostNamed);
  return fmt::format("{}{}", fmt::join(std::span(items).first(shown), " and "),
                     items.size() > shown ? fmt::format(" and {} more", items.size() - shown) : "");
}

FlowId find_flow(const Plant& plant, const pb::Booking::Level& level) {
  const auto source = plant.source_ids.find(level.source());
  if (source == plant.source_ids.end()) return kNoFlow;
  std::string_view suffix = level.channels();
  return with_channels(flow_on_level(plant, source->second, level.source_level()), strip_channels(suffix));
}

// The streams that stay on each booked way until somebody switches them, and the destinations that have them.
using Unbooked = std::map<BookedLoad::Way, std::map<BookedLoad::Stream, std::vector<DestinationId>>>;

Unbooked find_unbooked(const Plant& plant, BookedLoad& load, const TimelineOf& timeline_of, PlantTime now,
                       const BookedLoad::Hold* only) {
  Unbooked found;
  for (const DestinationId id : present(plant.destinations)) {
    const Timeline& timeline = timeline_of(id);
    Flows flows = wanted_at(timeline, first_due(plant.destinations[id], now));
    for (const Take& cue : timeline.takes) {  // which holds its room from when it is accepted
      if (!cue.immediate) flows.insert(flows.end(), cue.flows.begin(), cue.flows.end());
    }
    Flows fallbacks;  // which stay, booked or not
    for (const Route& route : plant.destinations[id].fallbacks)
      fallbacks.insert(fallbacks.end(), route.begin(), route.end());
    flows.insert(flows.end(), fallbacks.begin(), fallbacks.end());
    for (const FlowId flow : whole_flows(flows)) {
      if (!is_flow(flow) || (load.is_booked(id, flow, now) && !uses_flow(fallbacks, flow))) continue;
      for (const Plane plane : kPlanes) {
        for (const BookedLoad::Way way : load.ways_to(id, {flow, plane})) {
          if (only != nullptr ? only->footprint.contains(way) : !load.holds_on(way).empty())
            found[way][{flow, plane}].push_back(id);
        }
      }
    }
  }
  return found;
}

std::string name_occupants(const Plant& plant, const Unbooked::mapped_type& streams,
                           const BookedLoad::Shortage& shortage, const BookedLoad::Streams& own) {
  std::set<DestinationId> occupants;
  for (const auto& [stream, destinations] : streams) {
    if (!shortage.booked.contains(stream) && !own.contains(stream))
      occupants.insert(destinations.begin(), destinations.end());
  }
  std::vector<std::string> names;
  names.reserve(occupants.size());
  for (const DestinationId id : occupants)
    names.push_back(fmt::format("\"{}\"", plant.destinations[id].name));
  return names.empty()
             ? ""
             : fmt::format("; the room is taken by what is routed to {}, with no booking", join_some(names));
}

}  // namespace

pb::Booking::Route name_route(const Plant& plant, const RouteRequest& route) {
  const Destination& destination = plant.destinations[route.destination];
  pb::Booking::Route named;
  named.set_destination(destination.name);
  for (std::size_t place = 0; place < route.flows.size(); ++place) {
    const FlowId flow = route.flows[place];
    if (flow == kKeepFlow) continue;
    pb::Booking::Level& level = *named.add_levels();
    level.set_level(destination.levels[place].name);
    if (flow == kNoFlow) continue;
    level.set_source(plant.source_of(flow).name);
    level.set_source_level(plant.flows[flow].level);
    level.set_channels(channels_suffix(flow));
  }
  return named;
}

RouteRequest find_route(const Plant& plant, const pb::Booking::Route& route) {
  const auto id = plant.destination_ids.find(route.destination());
  if (id == plant.destination_ids.end())
    return {.refusal = fmt::format("the plant no longer has \"{}\"", route.destination())};
  const auto& levels = plant.destinations[id->second].levels;
  RouteRequest found{id->second, Route(levels.size(), kKeepFlow)};
  for (const pb::Booking::Level& level : route.levels()) {
    const auto place = std::ranges::find(levels, level.level(), &Level::name);
    const FlowId flow = find_flow(plant, level);
    if (place == levels.end()) {
      found.refusal = fmt::format("\"{}\" no longer has the level {}", route.destination(), level.level());
    } else if (flow == kNoFlow && !level.source().empty()) {
      found.refusal =
          fmt::format("the plant no longer has the {} of \"{}\"", level.source_level(), level.source());
    } else {
      found.flows[place - levels.begin()] = flow;
    }
  }
  return found;
}

void BookedLoad::follow(const BookingsPtr& bookings, std::uint64_t catalog) {
  if (std::exchange(catalog_, catalog) != catalog) {
    while (!holds_.empty()) remove(holds_.begin()->second);
    empty_.reset();
    intact_.reset();
    followed_.reset();
  }
  if (std::exchange(followed_, bookings) == bookings) return;
  for (auto next = holds_.begin(); next != holds_.end();) {
    const auto& [name, hold] = *next++;
    if (const auto now = bookings->find(name); now == bookings->end() || now->second != hold.booking)
      remove(hold);
  }
  for (const auto& [name, booking] : *bookings) {
    if (!holds_.contains(name) && is_open(*booking)) add(hold_of(booking));
  }
}

void BookedLoad::add(Hold hold) {
  const std::string name = hold.booking->name();
  const Hold& added = holds_[name] = std::move(hold);
  for (const auto& [way, streams] : added.footprint) {
    by_way_[way].push_back(&added);
    most_.erase(way);
  }
  for (const RouteRequest& route : added.routes)
    by_destination_.emplace(route.destination, std::pair(&added, &route));
}

void BookedLoad::remove(const Hold& hold) {
  for (const auto& [way, streams] : hold.footprint) {
    std::erase(by_way_[way], &hold);
    most_.erase(way);
  }
  for (const RouteRequest& route : hold.routes) {
    const auto [first, last] = by_destination_.equal_range(route.destination);
    by_destination_.erase(
        std::find_if(first, last, [&](const auto& each) { return each.second.second == &route; }));
  }
  holds_.erase(holds_.find(hold.booking->name()));
}

const Paths& BookedLoad::intact() { return intact_ ? *intact_ : intact_.emplace(plant_); }

BookedLoad::Hold BookedLoad::hold_of(BookingPtr booking) {
  Hold hold{.booking = std::move(booking)};
  for (const pb::Booking::Route& named : hold.booking->routes()) {
    const RouteRequest& route = hold.routes.emplace_back(find_route(plant_, named));
    for (const FlowId flow : whole_flows(route.flows)) {
      for (const Plane plane : kPlanes) {
        for (const Way way : ways_to(route.destination, {flow, plane}))
          hold.footprint[way].emplace(flow, plane);
      }
    }
  }
  return hold;
}

std::vector<BookedLoad::Way> BookedLoad::ways_to(DestinationId destination, Stream stream) {
  const auto [flow, plane] = stream;
  std::vector<Way> ways;
  if (!is_flow(flow) || !plant_.destinations[destination].planes.has(plane)) return ways;
  for (const Port& port : intact().path(plant_.destinations[destination].node, flow, plane))
    ways.push_back(2 * port.link + (port.peer == plant_.links[port.link].a ? 0 : 1));
  return ways;
}

const std::vector<const BookedLoad::Hold*>& BookedLoad::holds_on(Way way) const {
  static const std::vector<const Hold*> kNone;
  const auto found = by_way_.find(way);
  return found == by_way_.end() ? kNone : found->second;
}

std::int64_t BookedLoad::most_on(Way way) {
  const auto [most, is_new] = most_.try_emplace(way, 0);
  if (is_new) {
    sweep({.way = way}, [&most = most->second](const Shortage& each) {
      most = std::max(most, each.need);
      return false;
    });
  }
  return most->second;
}

// One that has ended counts until its routes are off, since they will be.
bool BookedLoad::is_booked(DestinationId destination, FlowId flow, PlantTime now) const {
  const auto [first, last] = by_destination_.equal_range(destination);
  return std::any_of(first, last, [&](const auto& each) {
    const auto [hold, route] = each.second;
    return hold->is_due(now) && uses_flow(route->flows, flow);
  });
}

std::int64_t BookedLoad::rate_of(Stream stream) const {
  return trunk_bit_rate(plant_.flows[stream.first].format);
}

std::int64_t BookedLoad::lent_on(Way way) const {
  return plant_.region && way < plant_.region->lent.size() ? plant_.region->lent[way] : 0;
}

std::int64_t BookedLoad::room_on(Way way) const {
  return bookable_capacity(plant_.links[way / 2]) - lent_on(way);
}

// Visits every time at which the load may rise, whether or not there is room.
void BookedLoad::sweep(const Trial& trial, const std::function<bool(const Shortage&)>& visit) const {
  std::map<PlantTime, std::vector<std::pair<const Hold*, int>>> events{{trial.from, {}}};
  for (const Hold* hold : holds_on(trial.way)) {
    const PlantTime from = std::max(hold->start(), trial.from);
    if (from >= std::min(hold->end(), trial.to) || hold->booking->name() == trial.except) continue;
    events[from].emplace_back(hold, 1);
    if (hold->end() < trial.to) events[hold->end()].emplace_back(hold, -1);
  }
  std::int64_t need = trial.more;
  for (const Stream& stream : trial.beside) need += rate_of(stream);
  std::vector<const Hold*> holds;
  std::map<Stream, int> booked;
  for (const auto& [time, changes] : events) {
    for (const auto& [hold, step] : changes) {
      step > 0 ? holds.push_back(hold) : void(std::erase(holds, hold));
      for (const Stream& stream : hold->footprint.at(trial.way)) {
        const int count = booked[stream] += step;
        if (count == 0) booked.erase(stream);
        if (count == (step > 0 ? 1 : 0) && !trial.beside.contains(stream)) need += step * rate_of(stream);
      }
    }
    if (visit({trial.way, time, need, holds, booked})) return;
  }
}

void BookedLoad::find_shortages(const Trial& trial, const std::function<bool(const Shortage&)>& visit) const {
  const std::int64_t room = room_on(trial.way);
  sweep(trial, [&](const Shortage& each) { return each.need > room && visit(each); });
}

std::string BookedLoad::describe(const Shortage& shortage) const {
  const Link& link = plant_.links[shortage.way / 2];
  const bool forward = shortage.way % 2 == 0;
  std::vector<std::string> bookings;
  bookings.reserve(shortage.holds.size());
  for (const Hold* hold : shortage.holds) bookings.push_back(describe_booking(plant_, *hold->booking));
  return fmt::format(
      R"(the link from "{}" to "{}" has {:.2f} Mbit/s, and would need {:.2f}{}{})",
      plant_.processes[forward ? link.a : link.b].name, plant_.processes[forward ? link.b : link.a].name,
      static_cast<double>(room_on(shortage.way)) / 1e6, static_cast<double>(shortage.need) / 1e6,
      bookings.empty() ? "" : " with ", join_some(bookings));
}

std::string BookedLoad::check_alone(const RouteRequest& route) {
  if (!empty_) empty_.emplace(plant_, intact());
  Route flows = route.flows;
  std::ranges::replace(flows, kKeepFlow, kNoFlow);
  return empty_->check(route.destination, flows).refusal;
}

std::string describe_booking(const Plant& plant, const pb::Booking& booking) {
  return fmt::format(R"(the booking "{}" of {} ({} to {}))", booking.name(), user_of(booking.who()),
                     plant.time_zone.format("%F %T", start_of(booking)),
                     plant.time_zone.format("%F %T", end_of(booking)));
}

std::map<std::string, std::string> find_risks(const Plant& plant, BookedLoad& load,
                                              const TimelineOf& timeline_of, PlantTime now,
                                              const BookedLoad::Hold* only) {
  std::map<std::string, std::string> risks;
  std::set<BookedLoad::Way> ways;
  const auto consider = [&](const BookedLoad::Hold& hold) {
    for (const auto& [way, streams] : hold.footprint) ways.insert(way);
    for (const RouteRequest& route : hold.routes) {
      if (!route.refusal.empty()) risks.emplace(hold.booking->name(), route.refusal);
    }
  };
  if (only != nullptr) consider(*only);
  for (const auto& [name, hold] : load.holds()) {
    if (only == nullptr) consider(hold);
  }
  if (ways.empty()) return risks;
  Unbooked unbooked = find_unbooked(plant, load, timeline_of, now, only);
  for (const BookedLoad::Way way : ways) {
    BookedLoad::Trial trial{way, now};
    if (only != nullptr)
      trial = {way, std::max(now, only->start()), only->end(), only->footprint.at(way),
               0,   only->booking->name()};
    const BookedLoad::Streams own = trial.beside;
    for (const auto& [stream, destinations] : unbooked[way]) trial.beside.insert(stream);
    load.find_shortages(trial, [&](const BookedLoad::Shortage& shortage) {
      for (const BookedLoad::Hold* hold : only != nullptr ? std::vector{only} : shortage.holds) {
        if (!risks.contains(hold->booking->name()))
          risks[hold->booking->name()] =
              load.describe(shortage) + name_occupants(plant, unbooked[way], shortage, own);
      }
      return only != nullptr;
    });
  }
  return risks;
}

}  // namespace fabric::registry
