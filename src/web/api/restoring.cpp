#include "web/api/restoring.h"

#include <fmt/format.h>

#include "control/timeline.h"
#include "plant/bookable.h"
#include "plant/describe.h"
#include "registry/admission/admission.h"
#include "registry/planning/booking_terms.h"

namespace fabric::api {
namespace {

using SettingName = std::pair<std::string, std::string>;  // its node and key

bool may_be_forced(const Admitted& admitted) {
  return admitted.refusal.empty() || admitted.unreachable || admitted.slow;
}

// A spare input is absent while it rests, and the restore may give it its stream.
std::string trouble_with(const Plant& plant, const StatusSnapshot& status, FlowId flow) {
  const std::string& source = plant.source_of(flow).name;
  const std::string& node = plant.processes[plant.flows[flow].node].name;
  if (plant.processes[plant.flows[flow].node].remote) return {};  // only its own region hears it
  if (status.contents().drains->names.contains(node))
    return fmt::format("\"{}\" comes from \"{}\", which is drained", source, node);
  if (status.flow(flow) == Presence::unknown)
    return fmt::format("\"{}\" comes from \"{}\", which is not heard", source, node);
  if (status.flow(flow) == Presence::absent && !plant.flows[flow].spare)
    return fmt::format("{} is absent", describe_flow(plant, flow));
  return {};
}

class Restoring {
 public:
  Restoring(const Plant& plant, const registry::Salvaged& held, PlantTime now, Backup& backup)
      : plant_(plant), held_(held), backup_(backup) {
    for (const SettingPtr& setting : held.settings) {
      auto values =
          standing_values(*setting, [now](const auto& value) { return value.time() <= epoch_ns(now); });
      if (!values.empty()) in_force_[{setting->node(), setting->key()}] = std::move(values);
    }
    for (const RouteRequest& route : backup.routes)
      overlay(restored_.try_emplace(route.destination, held.routes[route.destination]).first->second,
              route.flows);
    if (backup.rest.bookings) follow_bookings(*backup.rest.bookings, now);
    if (backup.rest.settings) find_changing_spares(*backup.rest.settings);
  }

  // One that should play the backup's route already, but may not, is restored like any other. To leave it
  // would cancel the take that it waits for. A lock that only its node knows still stops that: see
  // take_adoption.cpp.
  void respect_locks(bool override_locks) {
    for (const auto& [id, lock] : held_.locks) {
      if (!override_locks && !held_.unconfirmed.contains(id)) backup_.rest.left.insert(id);
      const auto route = restored_.find(id);
      if (route == restored_.end() || (route->second == held_.routes[id] && !held_.in_doubt.contains(id) &&
                                       !first_of(changing_, route->second)))
        continue;
      if (override_locks) {
        backup_.rest.overridden[id] = lock;
        continue;
      }
      backup_.skipped.push_back(describe_lock(plant_, id, *lock) + "; only an override cuts it");
      if (backup_.rest.locks) (*backup_.rest.locks)[id] = lock;
      restored_.erase(route);
    }
  }

  // Those that even a forced take would refuse, though the links were empty. Such a take waits for a path
  // that is down or slow, if one that is in time could come back.
  void leave_unplayable(const Paths& paths) {
    const Paths intact_paths(plant_);
    Admission now(plant_, paths);
    Admission intact(plant_, intact_paths);
    std::erase_if(restored_, [&](const auto& each) {
      const auto& [id, route] = each;
      if (route == held_.routes[id]) return false;
      Admitted admitted = now.check(id, route);
      if (admitted.unreachable) admitted = intact.check(id, route);
      if (may_be_forced(admitted)) return false;
      backup_.skipped.push_back(fmt::format("{}: {}", plant_.destinations[id].name, admitted.refusal));
      return true;
    });
  }

  // A backup has no routes of theirs, but it cuts one by changing the sender that it plays.
  void respect_third_parties(std::vector<ThirdParty> receivers, bool override_locks) {
    if (!backup_.rest.settings) return;
    std::erase_if(receivers, [&](const ThirdParty& each) {
      return each.flow >= plant_.flows.size() || plant_.flows[each.flow].removed ||
             (!is_changed(sender_of(each.flow)) && !changing_.contains(each.flow));
    });
    for (ThirdParty& each : receivers) {
      each.lock = registry::find_lock(held_.third_party_locks, each.id);
      if (each.lock == nullptr || override_locks) continue;
      kept_.insert(sender_of(each.flow));
      keep_stream(each.flow);
      backup_.rest.third_party_locks[each.id] = registry::third_party_lock(each.id, each.name, *each.lock);
      backup_.skipped.push_back(
          fmt::format("{}: {}; only an override cuts it", each.name, registry::describe(*each.lock)));
    }
    for (const ThirdParty& each : receivers) {
      if (kept_.contains(sender_of(each.flow))) continue;
      if (each.lock != nullptr) backup_.rest.overridden_third_parties.emplace_back(each.name, *each.lock);
      backup_.may_lose.push_back(fmt::format("what {} plays: the sender of \"{}\" is stopped or changed",
                                             each.name, plant_.source_of(each.flow).name));
    }
  }

  // A route to a spare input that must keep its present stream would play the wrong one, so it is left too.
  void leave_the_rest() {
    std::vector<DestinationId> left = present(plant_.destinations);
    std::erase_if(left, [&](DestinationId id) { return restored_.contains(id); });
    do {
      for (const DestinationId id : std::exchange(left, {})) leave(id);
      for (const auto& [id, route] : restored_) {
        const std::optional<FlowId> spare = first_of(pinned_, route);
        if (!spare) continue;
        left.push_back(id);
        backup_.skipped.push_back(
            fmt::format("{}: \"{}\" holds another stream, for a destination that is left as it plays",
                        plant_.destinations[id].name, plant_.source_of(*spare).name));
      }
      for (const DestinationId id : left) restored_.erase(id);
    } while (!left.empty());
  }

  // A booking that has begun since the backup would cut just after the restore, so the restore makes that cut
  // in place of its own. One that would have to wait, for a source or for room, is left to do so.
  void start_bookings(const StatusSnapshot& status, const Paths& paths) {
    if (!backup_.rest.bookings) return;
    const auto is_present = [&](FlowId flow) {
      return !is_flow(flow) || trouble_with(plant_, status, whole_flow(flow)).empty();
    };
    for (const auto& [name, booking] : *backup_.rest.bookings) {
      if (status.time() + registry::kBookingLead >= registry::end_of(*booking) ||
          has_new_rights(*booking, *status.contents().users))
        continue;
      std::map<DestinationId, Route> former;
      for (const RouteRequest& booked : starts_due(*booking, status.time())) {
        const DestinationId id = booked.destination;
        if (held_.locks.contains(id) && !backup_.rest.overridden.contains(id)) continue;
        Route route = restored_.at(id);
        overlay(route, booked.flows);
        if (route != restored_.at(id) && std::ranges::all_of(booked.flows, is_present))
          former.try_emplace(id, std::exchange(restored_.at(id), route));
      }
      if (former.empty() || overbooking(plant_, paths, held_.routes, all_routes()).empty()) continue;
      for (const auto& [id, route] : former) restored_.at(id) = route;
    }
  }

  void finish() {
    backup_.rest.routes = all_routes();
    std::erase_if(backup_.rest.overridden, [&](const auto& each) { return !restored_.contains(each.first); });
    if (!backup_.rest.settings) return;
    std::vector<pb::Setting>& settings = *backup_.rest.settings;
    std::erase_if(settings, [&](const pb::Setting& each) {
      return kept_.contains({each.node(), each.key()});
    });
    for (const SettingName& name : kept_) {
      if (!in_force_.contains(name)) continue;
      pb::Setting& setting = settings.emplace_back();
      setting.set_node(name.first);
      setting.set_key(name.second);
      for (const pb::Setting::Value* value : in_force_.at(name)) *setting.add_values() = *value;
    }
  }

 private:
  std::vector<Route> all_routes() const {
    std::vector<Route> routes = held_.routes;
    for (const auto& [id, route] : restored_) routes[id] = route;
    return routes;
  }

  static std::optional<FlowId> first_of(const std::set<FlowId>& flows, const Route& route) {
    for (const FlowId flow : whole_flows(route)) {
      if (flows.contains(flow)) return flow;
    }
    return std::nullopt;
  }

  // The backup's own bookings say what was to be switched since it was made. They would put its routes right,
  // but only after those had been on air.
  void follow_bookings(registry::Bookings& bookings, PlantTime now) {
    for (auto& [name, booking] : bookings) {
      if (registry::end_of(*booking) <= now) booking = take_off(*booking, now);
    }
    for (const auto& [name, booking] : bookings) keep_on_air(*booking, now);
  }

  // A lock stops a booking's start and its end, and the backup's lock is for the backup's route.
  bool follows_bookings(DestinationId id) const {
    return restored_.contains(id) && !(backup_.rest.locks && backup_.rest.locks->contains(id));
  }

  std::vector<RouteRequest> starts_due(const pb::Booking& booking, PlantTime now) const {
    std::vector<RouteRequest> due;
    if (now < registry::start_of(booking) || registry::end_of(booking) <= now) return due;
    for (const pb::Booking::Route& named : booking.routes()) {
      RouteRequest booked = registry::find_route(plant_, named);
      if (booked.refusal.empty() && follows_bookings(booked.destination) &&
          !registry::is_final(named.start()))
        due.push_back(std::move(booked));
    }
    return due;
  }

  // A restore keeps the later record of its owner, and only the registry can say whether that allows it.
  bool has_new_rights(const pb::Booking& booking, const pb::Users& users) const {
    if (!booking.who().ends_with(kOwnToken)) return false;
    const pb::User* now = find_user(users, user_of(booking.who()));
    const pb::User* then = find_user(backup_.rest.users, user_of(booking.who()));
    return now != nullptr && (then == nullptr || now->changed() > then->changed());
  }

  registry::BookingPtr take_off(pb::Booking booking, PlantTime now) {
    for (pb::Booking::Route& named : *booking.mutable_routes()) {
      const RouteRequest booked = registry::find_route(plant_, named);
      if (!follows_bookings(booked.destination) || named.start().state() != pb::Booking::Step::CUT) continue;
      Route& route = restored_.at(booked.destination);
      const Route after = registry::route_after(plant_, booked, booking.then()).flows;
      for (std::size_t level = 0; level < after.size(); ++level) {
        if (!is_flow(booked.flows[level]) || route[level] != booked.flows[level]) continue;
        route[level] = after[level];
        named.mutable_end()->set_state(pb::Booking::Step::LEFT);
        named.mutable_end()->set_time(epoch_ns(now));
        named.mutable_end()->set_reason("it was over before a restore, which did not put it back");
      }
    }
    return std::make_shared<const pb::Booking>(std::move(booking));
  }

  void keep_on_air(const pb::Booking& booking, PlantTime now) {
    for (const RouteRequest& booked : starts_due(booking, now)) {
      for (std::size_t level = 0; level < booked.flows.size(); ++level) {
        if (held_.routes[booked.destination][level] == booked.flows[level])
          restored_.at(booked.destination)[level] = booked.flows[level];
      }
    }
  }

  SettingName input_of(FlowId flow) const {
    return {plant_.processes[plant_.flows[flow].node].name, input_key(plant_, flow)};
  }

  SettingName sender_of(FlowId flow) const {
    return {input_of(flow).first, setting_key::sender(plant_.source_of(flow).name, plant_.flows[flow].level)};
  }

  void find_changing_spares(const std::vector<pb::Setting>& settings) {
    for (const pb::Setting& setting : settings)
      backed_up_[{setting.node(), setting.key()}] = setting.values(0).content();
    for (const FlowId flow : present(plant_.flows)) {
      if (plant_.flows[flow].spare && is_changed(input_of(flow))) changing_.insert(flow);
    }
  }

  bool is_changed(const SettingName& name) {
    const auto now = in_force_.find(name);
    return backed_up_[name] != (now == in_force_.end() ? std::string_view() : now->second.back()->content());
  }

  void keep_stream(FlowId flow) {
    if (!changing_.contains(flow)) return;
    pinned_.insert(flow);
    kept_.insert(input_of(flow));
  }

  void leave(DestinationId id) {
    backup_.rest.left.insert(id);
    const Destination& destination = plant_.destinations[id];
    for (const Level& level : destination.levels)
      kept_.emplace(plant_.processes[destination.node].name,
                    setting_key::receiver(destination.name, level.name));
    for (const FlowId flow : held_.routes[id]) keep_stream(whole_flow(flow));
  }

  const Plant& plant_;
  const registry::Salvaged& held_;
  Backup& backup_;
  std::map<SettingName, std::vector<const pb::Setting::Value*>> in_force_;
  std::map<SettingName, std::string_view> backed_up_;
  std::map<DestinationId, Route> restored_;
  std::set<FlowId> changing_;  // spare inputs to which the backup gives another stream
  std::set<FlowId> pinned_;    // those of them that keep theirs all the same
  std::set<SettingName> kept_;
};

void reserve_all(const Plant& plant, std::span<const Route> routes, Admission& admission) {
  for (const DestinationId id : present(plant.destinations)) {
    for (const FlowId flow : routes[id]) admission.reserve(id, flow, Use::playing);
    for (const Route& fallback : plant.destinations[id].fallbacks) {
      for (const FlowId flow : fallback) admission.reserve(id, flow, Use::planned);
    }
  }
}

// As for any salvo: until the cut, the old flows cross their links beside the new.
std::string lack_of_room_to_cut(const Plant& plant, const Paths& paths, std::span<const Route> before,
                                std::span<const Route> after) {
  Admission admission(plant, paths);
  reserve_all(plant, before, admission);
  for (const DestinationId id : present(plant.destinations)) {
    if (after[id] == before[id]) continue;
    if (const Admitted admitted = admission.check(id, after[id]); !may_be_forced(admitted)) {
      return admitted.refusal +
             ". What plays now counts until the cut, so disconnect some of the destinations first, after "
             "`fabric recover` if there is no quorum";
    }
    for (const FlowId flow : after[id]) admission.reserve(id, flow, Use::planned);
  }
  return {};
}

// By direction of each link, in bits a second.
std::vector<std::int64_t> loads_of(const Plant& plant, std::span<const Route> routes) {
  const Paths paths(plant);
  Admission admission(plant, paths);
  reserve_all(plant, routes, admission);
  std::vector<std::int64_t> loads(2 * plant.links.size());
  for (FlowTrees::Way way = 0; way < loads.size(); ++way) loads[way] = admission.trees().load(way);
  return loads;
}

}  // namespace

std::string describe_lock(const Plant& plant, DestinationId id, const pb::Lock& lock) {
  return fmt::format("{}: {}", plant.destinations[id].name, registry::describe(lock));
}

void lay_backup_over(const Plant& plant, const registry::Salvaged& held, const StatusSnapshot& status,
                     const Paths& paths, bool override_locks, Backup& backup) {
  backup.rest.overrides = override_locks;
  backup.rest.seen_locks = held.locks;
  Restoring restoring(plant, held, status.time(), backup);
  restoring.respect_third_parties(status.third_parties(), override_locks);
  restoring.respect_locks(override_locks);
  restoring.leave_unplayable(paths);
  restoring.leave_the_rest();
  restoring.start_bookings(status, paths);
  restoring.finish();
}

std::vector<std::string> warn_of_sources(const Plant& plant, const StatusSnapshot& status,
                                         std::span<const Route> before, std::span<const Route> after) {
  std::map<std::string, std::set<std::string_view>> destinations;  // by trouble
  for (const DestinationId id : present(plant.destinations)) {
    for (std::size_t level = 0; level < after[id].size(); ++level) {
      const FlowId flow = after[id][level];
      if (!is_flow(flow) || flow == before[id][level]) continue;
      if (std::string trouble = trouble_with(plant, status, whole_flow(flow)); !trouble.empty())
        destinations[std::move(trouble)].insert(plant.destinations[id].name);
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(destinations.size());
  for (const auto& [trouble, names] : destinations)
    warnings.push_back(fmt::format("{}, and the backup routes it to {}", trouble, fmt::join(names, ", ")));
  return warnings;
}

std::string overbooking(const Plant& plant, const Paths& paths, std::span<const Route> before,
                        std::span<const Route> after) {
  const std::vector<std::int64_t> had = loads_of(plant, before);
  const std::vector<std::int64_t> needs = loads_of(plant, after);
  for (FlowTrees::Way way = 0; way < needs.size(); ++way) {
    const Link& link = plant.links[way / 2];
    if (needs[way] <= std::max(bookable_capacity(link), had[way])) continue;
    return fmt::format(
        "the link between \"{}\" and \"{}\" lacks capacity: the routes would need {:.2f} Mbit/s of its "
        "{:.2f}. "
        "Take some out of the backup, or disconnect others",
        plant.processes[link.a].name, plant.processes[link.b].name, static_cast<double>(needs[way]) / 1e6,
        static_cast<double>(bookable_capacity(link)) / 1e6);
  }
  return lack_of_room_to_cut(plant, paths, before, after);
}

}  // namespace fabric::api
