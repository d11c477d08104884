// A saved salvo's take passes a lock because it would change nothing. What comes before it may end that.
#include "control/codec.h"
#include "control/digest.h"
#include "registry/state/locks.h"
#include "registry/state/take_changes.h"

namespace fabric::registry {
namespace {

// Whether it passed the lock only by a take that had yet to cut, and no override has spoilt it by cutting.
bool rested_on_a_take(const Timeline& timeline, const Take& take, const SalvoResult& salvo) {
  const bool overridden =
      take.barred && timeline.cut > std::max(salvo.asked, decode_time(timeline.lock->since()));
  return !overridden && !changes_nothing(timeline.base, take.flows);
}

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

void TakeChanges::stop_false_restatements(DestinationId destination) {
  if (!schedule_[destination].lock) return;
  Flows flows = schedule_[destination].base;
  bool may_change = false;  // a take so far can yet be cancelled
  for (std::size_t at = 0; at < schedule_[destination].takes.size(); ++at) {
    const Take& take = schedule_[destination].takes[at];
    const bool is_false = (take.restates || take.barred) && !changes_nothing(flows, take.flows);
    RouteResult* route = is_false ? drafts_.take(take.key, destination, take.route) : nullptr;
    if (route == nullptr || !is_pending(route->state)) {
      overlay(flows, take.flows);
      may_change = may_change || !(take.immediate || take.closing || take.restates || keeps_all(take.flows));
      set_barred(destination, at, false);
    } else if (rules_ > 1 && may_change && !take.closing) {
      set_barred(destination, at, true);
    } else {
      Record& record = *drafts_.record(take.key);
      const bool let_down =
          rules_ > 3 && takes_away_ && rested_on_a_take(schedule_[destination], take, record.result);
      spoil(record, *route, follows_lock_ || let_down);
    }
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

Changed TakeChanges::unbar(const SalvoResult& unlock) {
  for (const RouteResult& route : unlock.routes) {
    if (route.destination == kNoDestination || schedule_[route.destination].lock) continue;
    for (std::size_t at = 0; at < schedule_[route.destination].takes.size(); ++at) {
      const Take& take = schedule_[route.destination].takes[at];
      const bool is_past = take.barred && schedule_.due(route.destination, take.frame) <= unlock.asked;
      if (RouteResult* own = is_past ? drafts_.take(take.key, route.destination, take.route) : nullptr) {
        withdraw(*drafts_.record(take.key), *own, "it was locked on its frame, and had other sources");
      } else {
        set_barred(route.destination, at, false);
      }
    }
  }
  return commit();
}

}  // namespace fabric::registry
