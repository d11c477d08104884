// A saved salvo's take passes a lock because it would change nothing. What comes before it may end that.
#include <bitset>

#include "control/digest.h"
#include "registry/migration/frozen/codec.h"
#include "registry/migration/frozen/locks.h"
#include "registry/migration/frozen/take_changes.h"
#include "registry/migration/frozen/timing.h"

namespace fabric::frozen {
namespace {

// What the takes so far may leave on a destination.
class Forecast {
 public:
  explicit Forecast(const Flows& base) : base_(base), expected_(base), without_closing_(base), kept_(base) {}

  void add(const Take& take) {
    const bool cancellable = !(take.immediate || take.closing || take.restates);
    for (std::size_t level = 0; level < base_.size(); ++level) {
      if (take.flows[level] == kKeepFlow) continue;
      if (take.immediate && !take.closing) {
        kept_[level] = take.flows[level];
        std::erase_if(brought_, [&](const auto& each) { return each.first == level; });
      }
      cancellable_[level] = cancellable_[level] || cancellable;
      if (take.flows[level] != kept_[level]) brought_.emplace(level, take.flows[level]);
    }
    added_.emplace(take.entry, std::pair(added_.size(), take.flows));
    overlay(expected_, take.flows);
    if (!take.closing) overlay(without_closing_, take.flows);
    for (std::size_t level = 0; level < base_.size(); ++level)
      in_doubt_[level] = in_doubt_[level] || expected_[level] != base_[level];
  }

  // Each says whether the take would change nothing.
  bool if_all_cut(const Take& take) const { return changes_nothing(expected_, take.flows); }
  bool if_closing_miss(const Take& take) const { return changes_nothing(without_closing_, take.flows); }
  bool whichever_cut(const Take& take) const { return !sets_any(take, in_doubt_) && if_all_cut(take); }
  bool if_some_are_cancelled(const Take& take) const {
    for (std::size_t level = 0; level < base_.size(); ++level) {
      const FlowId flow = take.flows[level];
      if (flow != kKeepFlow && flow != kept_[level] && !brought_.contains({level, flow})) return false;
    }
    return sets_any(take, cancellable_);
  }

  // The same, if the takes that were asked for last are left out: any number of those that came after it.
  bool but_for_newer(const Take& take) const {
    Flows flows = base_;
    std::array<std::size_t, kMaxLevels> set_at{};
    for (const auto& [entry, added] : added_) {
      if (entry > take.entry && changes_nothing(flows, take.flows)) return true;
      const auto& [at, changes] = added;
      for (std::size_t level = 0; level < flows.size(); ++level) {
        if (changes[level] == kKeepFlow || at < set_at[level]) continue;
        flows[level] = changes[level];
        set_at[level] = at;
      }
    }
    return changes_nothing(flows, take.flows);
  }
  // And whichever cut, of the takes that were asked for before it.
  bool whichever_older_cut(const Take& take) const {
    Flows flows = base_;
    for (const auto& [entry, added] : added_) {
      if (entry > take.entry || !changes_nothing(flows, take.flows)) break;
      overlay(flows, added.second);
    }
    return changes_nothing(flows, take.flows);
  }

  bool may_change() const { return cancellable_.any(); }

 private:
  using Levels = std::bitset<kMaxLevels>;

  static bool sets_any(const Take& take, Levels levels) {
    for (std::size_t level = 0; level < take.flows.size(); ++level) {
      if (levels[level] && take.flows[level] != kKeepFlow) return true;
    }
    return false;
  }

  Flows base_;
  Flows expected_;
  Flows without_closing_;
  Flows kept_;  // by the base and unscheduled takes, which no cancel is awaited for
  Levels in_doubt_;
  Levels cancellable_;                                            // set by a take that can yet be cancelled
  std::set<std::pair<std::size_t, FlowId>> brought_;              // to each level, by any take since
  std::multimap<Revision, std::pair<std::size_t, Flows>> added_;  // by entry, each with its turn to cut
};

}  // namespace

Changed TakeChanges::follow_takes(std::span<const DestinationId> locked, SalvoResult& added) {
  changed_.assign(locked.begin(), locked.end());
  stop_false_restatements();
  name_spoilt(added);
  return commit();
}

void TakeChanges::name_spoilt(SalvoResult& cause) {
  if (spoilt_.empty()) return;
  std::map<DestinationId, std::uint32_t> places;
  for (std::uint32_t place = 0; place < cause.routes.size(); ++place) {
    if (cause.routes[place].state == TakeState::accepted) places[cause.routes[place].destination] = place;
  }
  for (auto [destination, stoppage] : spoilt_) {
    const auto place = places.find(destination);
    if (place == places.end()) continue;
    stoppage.route = place->second;
    auto& locks = drafts_.record(stoppage.key)->locks;
    if (std::ranges::count(locks, digest(cause.id)) == 0) locks.push_back(digest(cause.id));
    cause.stopped.push_back(std::move(stoppage));
  }
  std::ranges::stable_sort(cause.stopped, {}, &Stoppage::route);
}

// They were spoilt when a take that those locks had met was withdrawn.
void TakeChanges::name_spoilt_in_locks(const Record& withdrawn) {
  stop_false_restatements();
  for (const SalvoKey key : std::vector(withdrawn.locks.begin(), withdrawn.locks.end())) {
    if (!spoilt_.empty() && history_.record(key)) name_spoilt(history_.edit(key)->result);
  }
}

// A salvo that is stopped whole may spoil others in turn. Leaves `changed_` sorted, with no repeats.
void TakeChanges::stop_false_restatements() {
  for (std::size_t done = 0; done < changed_.size();) {
    Changed round(changed_.begin() + static_cast<std::ptrdiff_t>(done), changed_.end());
    std::ranges::sort(round);
    round.erase(std::unique(round.begin(), round.end()), round.end());
    done = changed_.size();
    for (const DestinationId destination : round) stop_false_restatements(destination);
  }
  std::ranges::sort(changed_);
  changed_.erase(std::unique(changed_.begin(), changed_.end()), changed_.end());
}

// A node does not know that one take hangs on another, so it is given none that might change what plays.
void TakeChanges::stop_false_restatements(DestinationId destination) {
  if (!schedule_[destination].lock) return;
  const PlantTime since = decode_time(schedule_[destination].lock->since());
  const bool by_lock = follows_lock_ || cut_through_.contains(destination);
  Forecast forecast(schedule_[destination].base);
  for (std::size_t at = 0; at < schedule_[destination].takes.size(); ++at) {
    const Take& take = schedule_[destination].takes[at];
    const bool passes = take.restates || take.barred;
    const bool is_false = passes && (!forecast.if_all_cut(take) || (left_to_node_.contains(destination) &&
                                                                    !forecast.if_closing_miss(take)));
    RouteResult* route = is_false ? drafts_.take(take.key, destination, take.route) : nullptr;
    const bool rests = take.rests && !forecast.whichever_older_cut(take);
    if (route == nullptr || !is_pending(route->state)) {
      const bool hangs = rules_ > 3 && passes && forecast.if_all_cut(take) && !forecast.whichever_cut(take);
      if (!hangs) forecast.add(take);
      set_rests(destination, at, hangs && (rests || take.entry == revision_ || follows_lock_));
      set_barred(destination, at, hangs);
      continue;
    }
    Record& record = *drafts_.record(take.key);
    // A lock can wait for its closing takes only if there is then still time to stop the salvo whole.
    const bool awaits_closing = rules_ > 3 && forecast.if_closing_miss(take) &&
                                !left_to_node_.contains(destination) &&
                                (!by_lock || record.result.time > since + timing::kRequestLife);
    // It passed the lock by a take that will now never cut.
    const bool let_down = takes_away_ && rests && !forecast.but_for_newer(take);
    const bool may_change =
        rules_ > 3 ? forecast.if_some_are_cancelled(take) && !let_down : forecast.may_change();
    if (rules_ > 1 && (may_change || awaits_closing) && !take.closing) {
      set_rests(destination, at, rests);
      set_barred(destination, at, true);
    } else {
      spoil(record, *route, by_lock || let_down);
    }
  }
}

// A take that its destination's lock met has cut all the same. What that spoils, the lock stops.
void TakeChanges::note_cut_through(DestinationId destination, SalvoKey salvo) {
  const auto& lock = schedule_[destination].lock;
  const auto record = rules_ > 3 && lock ? history_.record(salvo) : nullptr;
  if (!record) return;
  for (const SalvoKey key : record->locks) {
    const auto met = history_.record(key);
    if (met && met->result.asked == decode_time(lock->since())) cut_through_[destination] = key;
  }
}

// Its node may be silent for any time, so the lock can wait no longer to see whether it cut.
void TakeChanges::assume_cut(DestinationId destination, SalvoKey salvo) {
  const RouteResult* route = drafts_.take(salvo, destination);
  if (route == nullptr || route->state != TakeState::closing) return;
  note_cut_through(destination, salvo);
  if (!cut_through_.contains(destination)) return;
  left_to_node_.insert(destination);
  changed_.push_back(destination);
}

void TakeChanges::name_spoilt_by_cuts() {
  if (cut_through_.empty()) return;
  stop_false_restatements();
  std::set<SalvoKey> locks;
  for (const auto& [destination, lock] : cut_through_) locks.insert(lock);
  for (const SalvoKey lock : locks) {
    if (!spoilt_.empty()) name_spoilt(history_.edit(lock)->result);
  }
}

void TakeChanges::withdraw_barred(const pb::AmendEntry& entry, Record& record) {
  for (const DestinationId destination : entry.barred()) {
    RouteResult* route = drafts_.take(record.key, destination);
    const Take* take =
        route != nullptr && is_pending(route->state) ? schedule_.find(*route, record.entry) : nullptr;
    if (take != nullptr && take->barred && schedule_[destination].lock) spoil(record, *route, false);
  }
}

void TakeChanges::spoil(Record& record, RouteResult& route, bool by_lock) {
  SalvoResult& salvo = record.result;
  const std::string cause = describe(*schedule_[route.destination].lock) +
                            (rules_ > 1 && by_lock ? "" : ", and it has other sources now");
  withdraw(record, route, cause);
  if (rules_ < 2) return;
  const bool whole = by_lock && salvo.require_all && !has_partly_aired(salvo);
  const auto note = [&](const RouteResult& stopped) {
    const auto place = static_cast<std::uint32_t>(&stopped - salvo.routes.data());
    spoilt_.push_back({stopped.destination, {0, salvo.id, record.key, salvo.who, place, whole}});
  };
  note(route);
  if (!whole) return;
  const std::string for_all = cause_for_all(route, cause);
  for (RouteResult& other : salvo.routes) {
    if (is_pending(other.state)) note(other);
    stop(record, other, for_all, false);
  }
}

// Its node's word from before this says nothing of it.
void TakeChanges::set_barred(DestinationId destination, std::size_t take, bool barred) {
  if (schedule_[destination].takes[take].barred == barred || schedule_[destination].takes[take].entry == kGap)
    return;
  schedule_.edit(destination, [&](Timeline& timeline) {
    timeline.takes[take].barred = barred;
    timeline.takes[take].named_by = timeline.revision = revision_;
  });
  changed_.push_back(destination);
}

void TakeChanges::set_rests(DestinationId destination, std::size_t take, bool rests) {
  if (schedule_[destination].takes[take].rests != rests)
    schedule_.edit(destination, [&](Timeline& timeline) { timeline.takes[take].rests = rests; });
}

Changed TakeChanges::unbar(const SalvoResult& unlock) {
  for (const RouteResult& route : unlock.routes) {
    if (route.destination == kNoDestination || schedule_[route.destination].lock) continue;
    Forecast forecast(schedule_[route.destination].base);
    for (std::size_t at = 0; at < schedule_[route.destination].takes.size(); ++at) {
      const Take& take = schedule_[route.destination].takes[at];
      const bool is_past = take.barred && schedule_.due(route.destination, take.frame) <= unlock.asked &&
                           !(rules_ > 3 && forecast.if_all_cut(take));
      if (RouteResult* own = is_past ? drafts_.take(take.key, route.destination, take.route) : nullptr) {
        withdraw(*drafts_.record(take.key), *own, "it was locked on its frame, and had other sources");
      } else {
        forecast.add(take);
        set_rests(route.destination, at, false);
        set_barred(route.destination, at, false);
      }
    }
  }
  return commit();
}

}  // namespace fabric::frozen
