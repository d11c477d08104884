// What a lock does to the takes that wait for its destinations. It stops each, unless that is a saved salvo's
// and names what plays. Such a take `yields` instead: it stays, and its node skips it. That verdict is made
// once, here or as the salvo is checked, so the salvo needs no quorum afterwards and nothing is forecast
// again.
#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"
#include "registry/state/locks.h"
#include "registry/state/take_changes.h"

namespace fabric::registry {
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
    // Its blank routes are stopped as their nodes are adopted, and until then nobody can say so.
    if (!record.cancelled_by.empty() && std::ranges::any_of(salvo.routes, is_blank))
      return void(salvos_[record.key] = {&salvo, TakeState::withdrawn, has_known_route_aired(salvo)});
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

// One lock's entry, as it meets the salvos that wait.
class TakeChanges::Locking {
 public:
  Locking(TakeChanges& changes, const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result)
      : changes_(changes),
        schedule_(changes.schedule_),
        entry_(entry),
        result_(result),
        cause_(describe(lock)),
        key_(digest(result.id)),
        from_(decode_time(entry.binds_from())),
        relays_from_(std::max(result.asked + 2 * timing::kRelayLead, from_ + timing::kRelayLead)) {
    for (const pb::TakeReport& report : entry.heard()) {
      const TakeState said = decode_enum(report.state(), kLastTakeState);
      if (said == TakeState::closing) {
        may_have_aired_.emplace(report.destination(), report.key());
      } else {
        heard_[{report.destination(), report.key()}] = said;
      }
    }
  }

  void apply(const LostTakes& locked_out) {
    for (const pb::Unadopted::LostTake& lost : locked_out) {
      const bool is_ours = std::ranges::count(changes_.changed_, lost.destination()) != 0;
      if (is_ours && changes_.stand_in_for(lost)) stand_ins_.emplace(lost.destination(), lost.key());
    }
    const std::vector<Waiting> waiting = find_waiting();
    Following following(waiting.size());
    result_.stopped.reserve(waiting.size());
    const auto meet = [&](Record& record, Takes takes) {
      stop_or_pass(record, takes);
      following.add(record);
    };
    // Scheduled saved salvos go last, when the lock has left `closing` only the takes that may still cut.
    std::vector<std::pair<Record*, Takes>> cues;
    for (auto next = waiting.begin(), expected = next; next != waiting.end();) {
      if (next >= expected) expected = next + prefetch_for({next, waiting.end()});
      const auto first = next;
      next = std::find_if(first, waiting.end(), [&](const Waiting& each) { return each.key != first->key; });
      Record* record = changes_.drafts_.record(first->key);
      if (record == nullptr) continue;
      if (record->result.verb == Verb::fire && !is_under_way(*record)) {
        cues.emplace_back(record, Takes(first, next));
      } else {
        meet(*record, {first, next});
      }
    }
    for (const auto& [record, takes] : cues) meet(*record, takes);
    following.update(result_);
    std::ranges::stable_sort(result_.stopped, {}, &Stoppage::route);
  }

 private:
  // A take that waits for one of the lock's destinations.
  struct Waiting {
    SalvoKey key = 0;
    DestinationId destination = kNoDestination;
    std::string_view name;  // of a third party
    std::uint32_t lock_route = 0;
    std::uint32_t likely_place = 0;  // among its salvo's routes

    auto which() const { return std::tuple(key, destination, name); }
  };
  using Takes = std::span<const Waiting>;  // of one salvo

  // Sorted. One that yields to the lock which this replaces has had its verdict.
  std::vector<Waiting> find_waiting() const {
    std::vector<Waiting> waiting;
    for (std::uint32_t i = 0; i < result_.routes.size(); ++i) {
      const RouteResult& route = result_.routes[i];
      if (route.state != TakeState::accepted || route.destination == kNoDestination) continue;
      for (const Take& take : schedule_[route.destination].takes) {
        if (!take.repair && !take.yields) waiting.push_back({take.key, route.destination, "", i, take.route});
      }
    }
    for (const pb::ThirdPartyTarget& target : entry_.third_parties()) {
      if (result_.routes[target.route()].state != TakeState::accepted) continue;
      for (int i = 0; i < target.salvos_size(); ++i) {
        const auto record = changes_.history_.record(target.salvos(i));
        if (record && record->result.time >= result_.asked)
          waiting.push_back({record->key, kNoDestination, target.names(i), target.route()});
      }
    }
    std::ranges::stable_sort(waiting, {}, &Waiting::which);
    return waiting;
  }

  // The records of the first few will soon be edited. Returns how many.
  std::ptrdiff_t prefetch_for(std::span<const Waiting> waiting) const {
    constexpr std::size_t kFetchedTogether = 64;
    std::vector<std::pair<SalvoKey, std::uint32_t>> routes;
    for (const Waiting& each : waiting.first(std::min(waiting.size(), kFetchedTogether)))
      routes.emplace_back(each.key, each.likely_place);
    changes_.history_.prefetch_for(routes);
    return std::ssize(routes);
  }

  bool is_near(const Record& record, const RouteResult& route) const {
    if (is_blank(route)) return record.result.time < from_;
    if (route.destination == kNoDestination) return record.result.time < relays_from_;
    const Take* take = schedule_.find(route, record.entry);
    return record.result.time < from_ || (take != nullptr && take->immediate) ||
           may_have_aired_.contains({route.destination, record.key});
  }

  bool is_under_way(const Record& record) const {
    return std::ranges::any_of(record.result.routes, [&](const RouteResult& route) {
      return stands(route.state) && is_near(record, route);
    });
  }

  // Whether a saved salvo's take names what plays, counting takes under way that are not known to have
  // missed. One that is itself under way can no longer yield, so it must name what plays whichever of those
  // cut.
  bool names_what_plays(const Record& record, DestinationId destination, bool under_way) const {
    const Timeline& timeline = schedule_[destination];
    const Take& own = *timeline.find(record.entry);
    Flows likely = timeline.base;
    Flows surely = timeline.base;
    for (const Take& take : std::span(timeline.takes.data(), &own)) {
      if (take.yields || !(under_way || take.closing)) continue;
      const auto heard = heard_.find({destination, take.key});
      const TakeState said = heard == heard_.end() ? TakeState::accepted : heard->second;
      if (is_counted_on(take, said)) overlay(likely, take.flows);
      if (has_aired(said)) overlay(surely, take.flows);
    }
    return changes_nothing(likely, own.flows) && (!under_way || changes_nothing(surely, own.flows));
  }

  void stop_or_pass(Record& record, Takes takes) {
    SalvoResult& salvo = record.result;
    const bool under_way = is_under_way(record);
    // The log cannot say what a third party plays.
    const auto passes = [&](const Waiting& take) {
      return salvo.verb == Verb::fire && take.destination != kNoDestination &&
             !stand_ins_.contains({take.destination, take.key}) &&
             names_what_plays(record, take.destination, under_way);
    };
    const bool aired = under_way ? has_partly_aired(salvo) : has_known_route_aired(salvo);
    const bool whole = salvo.require_all && !aired && !std::ranges::all_of(takes, passes);
    const RouteResult* first_stopped = nullptr;
    const std::size_t met_before = result_.stopped.size();
    for (std::uint32_t place = 0; place < salvo.routes.size(); ++place) {
      RouteResult& route = salvo.routes[place];
      const auto which = Waiting{record.key, route.destination, route.name}.which();
      const auto after = std::ranges::upper_bound(takes, which, {}, &Waiting::which);
      if (after == takes.begin() || std::prev(after)->which() != which || !stands(route.state)) continue;
      const bool near = is_near(record, route);
      if (!near && route.state == TakeState::accepted && passes(*std::prev(after))) {
        if (!whole) make_yield(record, route);
        continue;
      }
      result_.stopped.push_back(
          {std::prev(after)->lock_route, salvo.id, record.key, salvo.who, place, whole});
      // If any route is past stopping, the others go on with it, and all hangs on those that are locked.
      if (!whole || under_way) {
        changes_.stop(record, route, cause_, whole || near);
      } else if (first_stopped == nullptr) {
        first_stopped = &route;
      }
    }
    if (first_stopped != nullptr) {
      const std::string cause = changes_.cause_for_all(*first_stopped, cause_);
      for (RouteResult& route : salvo.routes) changes_.stop(record, route, cause, false);
      if (std::ranges::any_of(salvo.routes, is_blank)) record.cancelled_by = cause;
    }
    record.closes_whole = record.closes_whole || (whole && under_way);
    if (result_.stopped.size() > met_before) record.locks.push_back(key_);
    changes_.drop_settings_if_void(record);
  }

  void make_yield(const Record& record, const RouteResult& route) {
    changes_.change_take(route, record.entry, [&](Timeline&, auto take) {
      take->yields = true;
      take->named_by = changes_.revision_;  // what its node said before this no longer counts
    });
  }

  TakeChanges& changes_;
  const Schedule& schedule_;
  const pb::SalvoEntry& entry_;
  SalvoResult& result_;
  const std::string cause_;
  const SalvoKey key_;
  const PlantTime from_;         // it can stop the takes that are named for then or later
  const PlantTime relays_from_;  // a device may hold a nearer one already, and the lock may have had to wait
  std::map<std::pair<DestinationId, SalvoKey>, TakeState> heard_;
  std::set<std::pair<DestinationId, SalvoKey>> may_have_aired_;  // before the time went back
  std::set<std::pair<DestinationId, SalvoKey>> stand_ins_;
};

// Nodes fire what they hold without asking, so a lock has to take scheduled takes away from them.
Changed TakeChanges::stop_for(const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result,
                              Changed locked, const LostTakes& locked_out) {
  changed_ = std::move(locked);
  Locking(*this, lock, entry, result).apply(locked_out);
  return commit();
}

// A take whose frame came under the lock yields for good, however late its node hears of any of this. So does
// one that is due before its node could hear, which would otherwise cut after the rest of its salvo.
Changed TakeChanges::release(Changed unlocked, PlantTime since) {
  changed_ = std::move(unlocked);
  for (const DestinationId destination : changed_) {
    schedule_.edit(destination, [&](Timeline& timeline) {
      for (Take& take : timeline.takes) {
        if (!take.yields || schedule_.due(destination, take.frame) <= since) continue;
        if (SABOTAGED("unlock-releases-nothing")) continue;
        take.yields = false;
        take.named_by = revision_;
      }
    });
  }
  return commit();
}

// The first take of a timeline, whose frame came under a lock. It was needless if it names both what its node
// `played` then, and what the takes before it have left. Otherwise it is withdrawn like any other, since a
// node that had not heard of the lock may have fired it.
void TakeChanges::end_yielding(DestinationId destination, const Flows& played) {
  const Timeline& timeline = schedule_[destination];
  const Take& take = timeline.takes.front();
  assert(take.yields);
  const std::string lock = timeline.lock ? describe(*timeline.lock) : "locked until too late for its frame";
  RouteResult* route = drafts_.take(take.key, destination, take.route);
  if (route != nullptr && changes_nothing(played, take.flows) && changes_nothing(timeline.base, take.flows)) {
    advance(Holder::log, route->state, TakeState::kept);
    route->levels = foresee(timeline, take);
    route->reason = "unchanged: it had these sources already, and was " + lock;
  } else if (route != nullptr) {
    withdraw(*drafts_.record(take.key), *route, lock + ", and the take would have put other sources there");
  }
  schedule_.edit(destination, [&](Timeline& ended) {
    ended.takes.erase(ended.takes.begin());
    ended.revision = revision_;
  });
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

}  // namespace fabric::registry
