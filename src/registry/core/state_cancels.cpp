// Taking takes back, by a cancel or a lock. The entry may reach a node after the take has cut, so each stays
// in doubt until another entry brings that node's word.
#include "control/codec.h"
#include "control/digest.h"
#include "registry/core/annex.h"
#include "registry/core/state.h"

namespace fabric::registry {

State::Changed State::apply_cancel(const pb::CancelEntry& entry, bool confirms) {
  const auto found = history_.record(entry.key());
  if (!found || entry.too_late()) return {};
  return withdraw(*found, entry.who().empty() ? "cancelled" : "cancelled by " + entry.who(), confirms);
}

// Nodes fire what they hold without asking, so a lock has to take scheduled takes away from them.
State::Changed State::stop_takes(const pb::Lock& lock, const pb::SalvoEntry& entry, bool confirms,
                                 SalvoResult& result) {
  const PlantTime from = decode_time(entry.binds_from());
  const PlantTime relays_from = result.asked + 2 * kRelayLead;  // a device may hold a nearer one already
  std::map<SalvoKey, Stops> stopped;
  const auto stop = [&](RouteResult& route, SalvoKey key, bool too_near, const std::string& name) {
    const auto record = history_.record(key);
    if (!record || record->result.time < result.asked) return;
    const SalvoResult& salvo = record->result;
    if (too_near || salvo.time < (route.destination == kNoDestination ? relays_from : from)) {
      route.reason = fmt::format("salvo \"{}\" was already under way, and still cuts", salvo.id);
      return;
    }
    for (std::size_t i = 0; i < salvo.routes.size(); ++i) {
      if (salvo.routes[i].destination == route.destination && salvo.routes[i].name == name)
        stopped[key].emplace(i, &route - result.routes.data());
    }
    route.reason = fmt::format("cancelled {}salvo \"{}\"",
                               salvo.require_all ? "the whole of " : "its take in ", salvo.id);
  };
  for (RouteResult& route : result.routes) {
    if (route.state != RouteState::accepted || route.destination == kNoDestination) continue;
    for (const Take& take : timeline(route.destination).takes) {
      if (!take.put_back) stop(route, take.key, take.immediate, "");
    }
  }
  for (const pb::ThirdPartyTarget& target : entry.third_parties()) {
    RouteResult& route = result.routes[target.route()];
    for (int i = 0; i < target.salvos_size() && route.state == RouteState::accepted; ++i)
      stop(route, target.salvos(i), false, target.names(i));
  }

  Changed changed;
  for (auto& [key, places] : stopped) {
    const auto record = history_.record(key);
    const SalvoResult& salvo = record->result;
    const auto [first, by] = *places.begin();
    const std::string cause = salvo.require_all ? fmt::format("all routes were required, and \"{}\" was {}",
                                                              name_of(salvo.routes[first]), describe(lock))
                                                : describe(lock);
    for (std::size_t i = 0; salvo.require_all && i < salvo.routes.size(); ++i) {
      if (salvo.routes[i].state != RouteState::relayed || salvo.time >= relays_from) places.emplace(i, by);
    }
    std::ranges::copy(withdraw(*record, cause, confirms, &result, places), std::back_inserter(changed));
  }
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  return changed;
}

State::Changed State::withdraw(Record record, const std::string& cause, bool confirms, SalvoResult* lock,
                               const Stops& stops) {
  Changed changed;
  const SalvoKey lock_key = lock != nullptr ? digest(lock->id) : 0;
  for (RouteResult& route : record.result.routes) {
    const auto stop = stops.find(&route - record.result.routes.data());
    if (lock != nullptr && stop == stops.end()) continue;
    const auto remove = [&](Timeline& timeline, auto take) {
      if (confirms) {
        timeline.withdrawn.push_back({record.key, due(route.destination, take->frame), revision_, lock_key,
                                      lock != nullptr ? stop->second : 0});
        route.doubt = Doubt::open;
        if (lock != nullptr) lock->routes[stop->second].doubt = Doubt::open;
      }
      timeline.takes.erase(take);
    };
    if (route.state == RouteState::accepted && change_take(route.destination, record.entry, remove)) {
      changed.push_back(route.destination);
    } else if (route.state != RouteState::relayed) {
      continue;
    }
    route.state = RouteState::cancelled;
    route.reason = cause;
  }
  if (lock == nullptr ||
      std::ranges::count(record.result.routes, RouteState::accepted, &RouteResult::state) == 0)
    settings_.cancel(record.key, revision_);
  history_.put(std::move(record));
  return changed;
}

State::Changed State::apply_confirmed(const pb::AmendEntry& entry) {
  if (entry.confirmed_size() != entry.doubts_size()) throw FormatError();
  Changed changed;
  std::map<DestinationId, Doubt> doubts;
  std::vector<Withdrawal> confirmed;
  for (int i = 0; i < entry.confirmed_size(); ++i) {
    const DestinationId destination = entry.confirmed(i);
    if (!in_doubt_.contains(destination)) continue;
    Timeline timeline = this->timeline(destination);
    const auto withdrawal = std::ranges::find(timeline.withdrawn, entry.key(), &Withdrawal::key);
    if (withdrawal == timeline.withdrawn.end()) continue;
    doubts[destination] = withdrawal->doubt = decode_enum(entry.doubts(i), Doubt::fired);
    confirmed.push_back(*withdrawal);
    timeline.withdrawn.erase(withdrawal);
    timeline.revision = revision_;
    store(destination, std::move(timeline));
    changed.push_back(destination);
  }
  if (const auto found = history_.record(entry.key())) {
    Record record = *found;
    for (RouteResult& route : record.result.routes) {
      if (route.doubt == Doubt::open && doubts.contains(route.destination))
        route.doubt = doubts[route.destination];
    }
    history_.put(std::move(record));
  }
  update_locks(confirmed);
  return changed;
}

// A lock's route has the worst doubt of all the takes that it cancelled.
void State::update_locks(const std::vector<Withdrawal>& confirmed) {
  std::map<SalvoKey, std::map<std::uint32_t, Doubt>> locks;
  for (const Withdrawal& each : confirmed) {
    if (each.lock != 0)
      locks[each.lock][each.lock_route] = std::max(locks[each.lock][each.lock_route], each.doubt);
  }
  for (auto& [key, routes] : locks) {
    const auto found = history_.record(key);
    if (!found) continue;
    for (DestinationId destination : in_doubt_) {
      for (const Withdrawal& each : timeline(destination).withdrawn) {
        if (each.lock == key) routes[each.lock_route] = std::max(routes[each.lock_route], Doubt::open);
      }
    }
    Record record = *found;
    for (const auto& [place, doubt] : routes) {
      if (place >= record.result.routes.size()) throw FormatError();
      Doubt& known = record.result.routes[place].doubt;
      known = known == Doubt::open ? doubt : std::max(known, doubt);
    }
    history_.put(std::move(record));
  }
}

}  // namespace fabric::registry
