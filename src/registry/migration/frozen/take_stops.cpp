// Taking takes back, by a cancel or a lock. One that is far enough off is withdrawn at once. Any other is
// `closing`, so that a salvo which is about to cut is not split, and one that has just cut is left alone.
// An all-or-nothing salvo whose closing take then misses is withdrawn whole, and what had cut is put back.
#include "control/digest.h"
#include "registry/migration/frozen/as_run.h"
#include "registry/migration/frozen/codec.h"
#include "registry/migration/frozen/locks.h"
#include "registry/migration/frozen/take_changes.h"
#include "registry/migration/frozen/timing.h"

namespace fabric::frozen {
namespace {

// Of the states that leave a lock's answer in doubt, the one that matters most.
std::optional<TakeState> worst_doubt(const SalvoResult& salvo) {
  for (const TakeState state :
       {TakeState::closing, TakeState::reverted, TakeState::withdrawn, TakeState::lost}) {
    if (std::ranges::count(salvo.routes, state, &RouteResult::state) != 0) return state;
  }
  return std::nullopt;
}

// What a lock says of the salvos that it met, as they now stand.
class Following {
 public:
  explicit Following(std::size_t salvos) { salvos_.reserve(salvos); }

  void add(const Record& record) {
    const SalvoResult& salvo = record.result;
    salvos_[record.key] = {&salvo, worst_doubt(salvo), has_partly_aired(salvo),
                           std::ranges::any_of(salvo.routes, stands, &RouteResult::state)};
  }

  // A take that ended by itself is no news.
  void update(SalvoResult& lock) const {
    for (Stoppage& each : lock.stopped) {
      const Salvo* salvo = find(each);
      if (salvo == nullptr) continue;
      each.state = salvo->result->routes[each.place].state;
      each.whole = each.whole && !salvo->partly_aired && each.state != TakeState::accepted &&
                   !(salvo->goes_on && is_called_off(each.state));
      if (each.whole && salvo->doubt && each.state == TakeState::cancelled) each.state = *salvo->doubt;
    }
    std::erase_if(lock.stopped, [&](const Stoppage& each) {
      const bool went_on = is_one_of(each.state, {TakeState::cut, TakeState::accepted});
      if (!went_on && !is_one_of(each.state, {TakeState::replaced, TakeState::unknown, TakeState::failed}))
        return false;
      const Salvo* salvo = find(each);
      return salvo != nullptr && (!went_on || (salvo->result->time < lock.asked &&
                                               !salvo->result->routes[each.place].rescheduled));
    });
  }

 private:
  struct Salvo {
    const SalvoResult* result = nullptr;
    std::optional<TakeState> doubt;
    bool partly_aired = false;
    bool goes_on = false;
  };

  const Salvo* find(const Stoppage& stoppage) const {
    const auto found = salvos_.find(stoppage.key);
    return found != salvos_.end() && stoppage.place < found->second.result->routes.size() ? &found->second
                                                                                          : nullptr;
  }

  boost::unordered_flat_map<SalvoKey, Salvo> salvos_;
};

}  // namespace

Changed TakeChanges::cancel(const pb::CancelEntry& entry) {
  Record* record = drafts_.record(entry.key());
  if (record == nullptr) return {};
  const std::string cause = entry.who().empty() ? "cancelled" : "cancelled by " + entry.who();
  leader_started_ = decode_time(entry.leader_started());
  takes_away_ = true;
  if (!entry.settings().empty()) {
    if (!entry.near()) cancel_part(entry, *record, cause);
    return commit();
  }
  for (RouteResult& route : record->result.routes) stop(*record, route, cause, entry.near());
  record->closes_whole = record->result.require_all;
  if (!entry.near()) drop_settings_if_void(*record, cause);
  return commit();
}

void TakeChanges::cancel_part(const pb::CancelEntry& entry, Record& record, const std::string& cause) {
  for (const pb::CancelEntry::Level& named : entry.levels()) {
    RouteResult* route = drafts_.take(record.key, named.destination());
    const Take* take =
        route != nullptr && is_pending(route->state) ? schedule_.find(*route, record.entry) : nullptr;
    if (take == nullptr || named.level() >= take->flows.size()) continue;
    Flows rest = take->flows;
    rest[named.level()] = kKeepFlow;
    if (keeps_all(rest)) {
      withdraw(record, *route, cause);
    } else {
      change_take(*route, record.entry, [&](Timeline& timeline, auto changed) {
        for (const LevelChange& change : foresee(timeline, *changed)) {
          if (rules_ >= 2 && change.level == named.level()) route->cancelled.push_back(change);
        }
        changed->flows = rest;
        changed->named_by = revision_;
      });
    }
  }
  for (const pb::SettingChange& named : entry.settings())
    drop_setting(record, find_setting(settings_.of(named.node()).by_key, named.key()), cause);
}

std::vector<TakeChanges::Waiting> TakeChanges::find_waiting(const pb::SalvoEntry& entry,
                                                            const SalvoResult& lock) const {
  std::vector<Waiting> waiting;
  for (std::uint32_t i = 0; i < lock.routes.size(); ++i) {
    const RouteResult& route = lock.routes[i];
    if (route.state != TakeState::accepted || route.destination == kNoDestination) continue;
    for (const Take& take : schedule_[route.destination].takes) {
      if (!take.repair) waiting.push_back({take.key, route.destination, "", i, take.route});
    }
  }
  for (const pb::ThirdPartyTarget& target : entry.third_parties()) {
    if (lock.routes[target.route()].state != TakeState::accepted) continue;
    for (int i = 0; i < target.salvos_size(); ++i) {
      const auto record = history_.record(target.salvos(i));
      if (record && record->result.time >= lock.asked)
        waiting.push_back({record->key, kNoDestination, target.names(i), target.route()});
    }
  }
  std::ranges::stable_sort(waiting, {}, &Waiting::which);
  return waiting;
}

// Nodes fire what they hold without asking, so a lock has to take scheduled takes away from them.
Changed TakeChanges::stop_for(const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result) {
  const PlantTime from = decode_time(entry.binds_from());
  // A device may hold a nearer one already. The lock may have waited since it was asked for.
  const PlantTime relays_from =
      std::max(result.asked + 2 * timing::kRelayLead, rules_ >= 4 ? from + timing::kRelayLead : PlantTime{});
  follows_lock_ = takes_away_ = true;
  leader_started_ = decode_time(entry.leader_started());
  const std::vector<Waiting> waiting = find_waiting(entry, result);
  const std::string locked_by = describe(lock);
  const SalvoKey lock_key = digest(result.id);
  Following following(waiting.size());
  result.stopped.reserve(waiting.size());
  for (auto next = waiting.begin(); next != waiting.end();) {
    const SalvoKey key = next->key;
    const auto first = next;
    next = std::find_if(first, waiting.end(), [&](const Waiting& each) { return each.key != key; });
    Record* record = drafts_.record(key);
    if (record == nullptr) continue;
    SalvoResult& salvo = record->result;
    const auto is_near = [&](const RouteResult& route) {
      if (route.destination == kNoDestination) return salvo.time < relays_from;
      const Take* take = schedule_.find(route, record->entry);
      return salvo.time < from || (take != nullptr && take->immediate);
    };
    const auto is_under_way = [&](const RouteResult& route) { return stands(route.state) && is_near(route); };
    // One that is far enough off is judged below, once its restatements are marked.
    const bool spared = std::binary_search(entry.spared().begin(), entry.spared().end(), key) ||
                        (rules_ > 1 && salvo.verb == Verb::fire && salvo.time >= from &&
                         std::ranges::none_of(salvo.routes, is_under_way));
    const bool whole = salvo.require_all && !spared && !has_partly_aired(salvo);
    // If any route is past stopping, the others go on with it, and all hangs on those that are locked.
    const bool under_way = whole && !entry.format1_lock() && std::ranges::any_of(salvo.routes, is_under_way);
    const RouteResult* first_stopped = nullptr;
    const std::size_t met_before = result.stopped.size();
    for (std::uint32_t place = 0; place < salvo.routes.size(); ++place) {
      RouteResult& route = salvo.routes[place];
      const auto which = Waiting{key, route.destination, route.name}.which();
      const auto after = std::ranges::upper_bound(first, next, which, {}, &Waiting::which);
      if (after == first || std::prev(after)->which() != which || !stands(route.state)) continue;
      if (rules_ > 0 && spared && route.state == TakeState::accepted && !is_near(route)) {
        change_take(route, record->entry, [](Timeline&, auto take) { take->restates = true; });
        continue;
      }
      result.stopped.push_back({std::prev(after)->lock_route, salvo.id, key, salvo.who, place, whole});
      if (!whole || under_way) {
        stop(*record, route, locked_by, under_way || is_near(route));
      } else if (first_stopped == nullptr && (route.state != TakeState::relayed || !is_near(route))) {
        first_stopped = &route;
      }
    }
    if (first_stopped != nullptr) {
      const std::string cause = cause_for_all(*first_stopped, locked_by);
      for (RouteResult& route : salvo.routes) stop(*record, route, cause, is_near(route));
    }
    record->closes_whole = record->closes_whole || under_way;
    if (rules_ < 3 || result.stopped.size() > met_before) record->locks.push_back(lock_key);
    following.add(*record);
    drop_settings_if_void(*record);
  }
  if (rules_ > 1) {
    stop_false_restatements();
    name_spoilt(result);
    std::set<SalvoKey> spoilt;
    for (const auto& [destination, each] : spoilt_) {
      if (spoilt.insert(each.key).second) following.add(*drafts_.record(each.key));
    }
  }
  following.update(result);
  std::ranges::stable_sort(result.stopped, {}, &Stoppage::route);
  return commit();
}

std::string TakeChanges::cause_for_all(const RouteResult& stopped, const std::string& cause) const {
  return fmt::format("all routes were required, and \"{}\" was {}", schedule_.name_of(stopped), cause);
}

// Other third parties may hold their takes already, so those routes stay until their devices have answered.
void TakeChanges::stop_for_refusal(const pb::AmendEntry& entry, Record& record) {
  if (entry.undelivered().empty()) return;
  const std::string cause = cause_for_all({.name = entry.undelivered(0).name()}, "refused");
  for (RouteResult& route : record.result.routes) {
    if (route.state != TakeState::relayed) stop(record, route, cause, false);
  }
}

void TakeChanges::withdraw_closing(const pb::AmendEntry& entry, Record& record) {
  const RouteResult* first = nullptr;
  for (const DestinationId destination : entry.withdrawn()) {
    RouteResult* route = drafts_.take(record.key, destination);
    if (route == nullptr || route->state != TakeState::closing) continue;
    withdraw(record, *route, record.closed_by[destination]);
    if (first == nullptr) first = route;
  }
  if (first == nullptr) return;
  if (entry.whole()) {
    const std::string cause = cause_for_all(*first, first->reason);
    for (RouteResult& route : record.result.routes) {
      const auto own = record.closed_by.find(route.destination);
      stop(record, route, own == record.closed_by.end() ? cause : own->second, false);
    }
  }
  drop_settings_if_void(record);
  follows_lock_ = !record.locks.empty();
  if (rules_ > 1 && follows_lock_) name_spoilt_in_locks(record);
}

void TakeChanges::stop(Record& record, RouteResult& route, const std::string& cause, bool near) {
  if (route.state == TakeState::relayed && !near) {
    advance(Holder::log, route.state, TakeState::cancelled);
    route.reason = cause;
  } else if (is_pending(route.state) && !near) {
    withdraw(record, route, cause);
  } else if (route.state == TakeState::accepted && schedule_.holds(route.destination, record.entry)) {
    set_closing(record, route, true);
    record.closed_by[route.destination] = cause;
  }
}

void TakeChanges::set_closing(const Record& record, RouteResult& route, bool closing) {
  assert(schedule_.holds(route.destination, record.entry));
  advance(Holder::log, route.state, closing ? TakeState::closing : TakeState::accepted);
  schedule_.edit(route.destination, [&](Timeline& timeline) {
    Take& take = *std::ranges::find(timeline.takes, record.entry, &Take::entry);
    take.closing = closing;
    take.overdue = closing && schedule_.due(route.destination, take.frame) <= leader_started_;
  });
}

void TakeChanges::withdraw(const Record& record, RouteResult& route, const std::string& cause) {
  const auto remove = [&](Timeline& timeline, auto take) {
    advance(Holder::log, route.state, TakeState::withdrawn);
    route.reason = cause;
    route.levels = foresee(timeline, *take);
    timeline.withdrawn.push_back(
        {record.key, schedule_.due(route.destination, take->place), revision_, take->flows});
    take->entry = kGap;
    std::ranges::fill(take->flows, kKeepFlow);
    has_gaps_ = true;
  };
  change_take(route, record.entry, remove);
}

void TakeChanges::drop_settings_if_void(Record& record, const std::string& cause) {
  if (std::ranges::any_of(record.result.routes, stands, &RouteResult::state)) return;
  if (!settings_by_salvo_) settings_by_salvo_ = settings_.by_salvo();
  const auto [first, last] = settings_by_salvo_->equal_range(record.key);
  for (auto was = first; was != last; ++was)
    drop_setting(record, find_setting(settings_.of(was->second->node()).by_key, was->second->key()), cause);
}

// Of a take that has failed. They would push out those that its receivers still play.
void TakeChanges::drop_activations(const Record& record, DestinationId destination) {
  const pb::Catalog& catalog = *schedule_.catalog();
  const auto& item = catalog.destinations(static_cast<int>(destination));
  if (std::cmp_greater_equal(item.node(), catalog.processes_size())) return;
  const SettingsByKey& held = settings_.of(catalog.processes(static_cast<int>(item.node()))).by_key;
  for (const pb::Catalog::Level& level : catalog.shapes(static_cast<int>(item.shape())).levels())
    settings_.cancel(record.key, revision_,
                     find_setting(held, setting_key::receiver(item.name(), level.name())));
}

void TakeChanges::drop_setting(Record& record, const SettingPtr& setting, const std::string& cause) {
  if (settings_.cancel(record.key, revision_, setting) && rules_ >= 3 && !is_receiver(*setting))
    record.result.called_off.push_back({setting->key(), cause});
}

void TakeChanges::update_locks(std::span<Record* const> salvos) {
  std::set<SalvoKey> locks;
  for (const Record* salvo : salvos) locks.insert(salvo->locks.begin(), salvo->locks.end());
  std::erase_if(locks, [&](SalvoKey key) { return !history_.record(key); });  // as the entry in hand is not
  if (locks.empty()) return;
  Following following(salvos.size());
  for (const Record* salvo : salvos) {
    if (!salvo->locks.empty()) following.add(*salvo);
  }
  for (const SalvoKey key : locks) following.update(history_.edit(key)->result);
}

}  // namespace fabric::frozen
