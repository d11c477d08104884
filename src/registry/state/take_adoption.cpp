// Putting a node's timelines in place of the log's, and a restore's takes on top. No take is worked out from
// what plays: each is copied as its node holds it, and goes on from there by the usual rules.
#include <fmt/core.h>

#include <cmath>

#include "control/codec.h"
#include "control/digest.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"
#include "registry/state/locks.h"
#include "registry/state/relocks.h"
#include "registry/state/take_changes.h"

namespace fabric::registry {
namespace {

constexpr const char* kStoppedByLostEntry = "stopped by a cancel or lock that was lost in a forced recovery";
constexpr const char* kCancelledByRestore = "cancelled by a restore";

const Take* take_of(const Timeline& timeline, SalvoKey key) {
  const auto found = std::ranges::find(timeline.takes, key, &Take::key);
  return found == timeline.takes.end() ? nullptr : &*found;
}

void insert_by_place(Timeline& timeline, Take take) {
  const auto before = std::ranges::upper_bound(timeline.takes, take.place, {}, &Take::place);
  timeline.takes.insert(before, std::move(take));
}

// Whether those that are on both are in the same order, on the same frames.
[[maybe_unused]] bool keeps_takes(const Timeline& held, const Timeline& adopted) {
  const Take* last = nullptr;
  return std::ranges::all_of(held.takes, [&](const Take& take) {
    const Take* same = take_of(adopted, take.key);
    return same == nullptr || (same > std::exchange(last, same) && same->place == take.place &&
                               same->frame == take.frame && same->flows == take.flows);
  });
}

}  // namespace

// One destination's.
class TakeChanges::Adoption {
 public:
  // For each salvo, when each of its takes that adoption has ended was stopped, at the latest.
  using Stopped = std::map<SalvoKey, std::set<std::pair<PlantTime, DestinationId>>>;

  Adoption(TakeChanges& changes, const pb::Unadopted& node, const pb::AdoptEntry& entry,
           const pb::Timeline& held, PlantTime now, Stopped& stopped)
      : changes_(changes),
        stopped_(stopped),
        node_(node),
        new_frames_(entry.new_frames()),
        recovered_(entry.recovered()),
        spares_resends_(entry.spares_resends()),
        dates_locks_(entry.dates_locks()),
        heeds_set_back_(entry.heeds_set_back()),
        redates_salvos_(entry.redates_salvos()),
        now_(now),
        id_(held.destination()),
        relocked_(std::ranges::binary_search(node.relocked(), id_)),
        own_(changes.schedule_[id_]),
        held_(at_their_instants(decode(held))),
        next_(held_) {}

  void apply() {
    merge_withdrawals();
    copy_takes();
    end_or_keep_own_takes();
    if (relocked_) next_.lock = own_.lock;
    next_.revision = changes_.revision_;
    next_.term = 0;
    assert(keeps_takes(held_, next_));
    changes_.schedule_.edit(id_, [&](Timeline& timeline) { timeline = next_; });
    changes_.changed_.push_back(id_);
    for (const Take& take : next_.takes) {
      if (take_of(held_, take.key) != nullptr) stop_if_called_off(take);
    }
    if (node_.has_restore()) follow_restore();
  }

 private:
  // The link offset may have moved since the node was given its cues: see State::keep_instants. No log of a
  // format before 5 has such a move.
  Timeline at_their_instants(Timeline held) const {
    const OutputTimes times = changes_.schedule_.catalog()->times_of(id_);
    if (times.changes.empty()) return held;
    FrameNumber last;
    for (Take& take : held.takes) {
      const bool waits = !take.immediate && !take.aired && take.reschedules == 0;
      const Record* salvo = waits ? changes_.drafts_.record(take.key) : nullptr;
      if (salvo != nullptr && salvo->result.time > now_)
        take.frame = take.place = times.first_due(salvo->result.time);
      last = take.place = std::max(take.place, last);  // they keep their order
      take.frame = std::max(take.frame, take.place);
    }
    return held;
  }

  PlantTime due(const Take& take) const { return changes_.schedule_.due(id_, take.place); }
  PlantTime locked_at(const pb::Lock& lock) const { return dates_locks_ ? decode_time(lock.since()) : now_; }

  // The lock since the recovery, if any, that would have met this salvo's take.
  const pb::Lock* lock_on(const Record& salvo) const {
    if (!relocked_) return nullptr;
    const pb::Lock* first = first_lock_after(node_, id_, salvo.result.asked);
    return first != nullptr ? first : own_.lock.get();
  }

  // The node's come first, as it expects. If it holds no trace of a take whose frame has passed, lost entries
  // have ended that, and nobody can say how.
  void merge_withdrawals() {
    for (const Withdrawal& each : own_.withdrawn) {
      if (held_.find_withdrawn(each.key) != nullptr) continue;
      if (take_of(held_, each.key) != nullptr || each.due > now_) {
        next_.withdrawn.push_back(each);
      } else {
        changes_.abandon(id_, each);
      }
    }
    for (Withdrawal& each : next_.withdrawn) each.entry = changes_.revision_;
  }

  // Lost entries' numbers have been given out again, so each take gets that of its salvo's record.
  void copy_takes() {
    next_.takes.clear();
    for (Take take : held_.takes) {
      const Take* own = take_of(own_, take.key);
      if (own_.find_withdrawn(take.key) != nullptr && !(spares_resends_ && own != nullptr)) continue;
      Record* record = changes_.drafts_.record(take.key);
      RouteResult* route = changes_.drafts_.take(take.key, id_, take.route);
      if (record != nullptr && route == nullptr) {
        take.route = changes_.drafts_.add_take(*record, id_, take.route);
        route = &record->result.routes[take.route];
      }
      if (route == nullptr || !is_pending(route->state)) {
        // A node is not told when a take is settled. It lacks a heading only if it had just missed a push.
        if (route != nullptr ? is_over(route->state) : due(take) <= now_ && !take.yields)
          fold(next_, take, due(take));
        continue;
      }
      route->frame = take.frame;
      route->rescheduled = route->rescheduled || take.frame != take.place;
      take.entry = record->entry;
      take.named_by = changes_.revision_;
      take.closing = route->state == TakeState::closing;
      take.aired = take.aired || (own != nullptr && own->aired);
      if (relocked_) take.yields = yields(take, *record);
      next_.takes.push_back(std::move(take));
    }
  }

  // Under a lock that was made or lifted since the recovery. One that only the node held gets its verdict
  // now.
  bool yields(const Take& held, const Record& salvo) const {
    if (held.yields && (own_.lock || due(held) <= now_)) return true;
    if (const Take* own = take_of(own_, held.key)) return own->yields;
    return own_.lock && passes(*lock_on(salvo), held, salvo);
  }

  // As a saved salvo's take does that names what plays.
  bool passes(const pb::Lock& lock, const Take& held, const Record& salvo) const {
    if (held.yields) return true;
    if (salvo.result.verb != Verb::fire || held.immediate || due(held) <= locked_at(lock)) return false;
    const FrameNumber last_due = changes_.schedule_.first_due(id_, locked_at(lock)) - (dates_locks_ ? 1 : 0);
    return changes_nothing(wanted_at(held_, last_due), held.flows);
  }

  // A take that has cut and left the node's timeline is in its base, or is still being put back.
  PlantTime may_have_cut_until() const {
    const PlantTime cut = heeds_set_back_ ? held_.cut : std::min(now_, held_.cut);
    return std::ranges::any_of(held_.takes, &Take::repair) ? std::max(now_, cut) : cut;
  }

  void end_or_keep_own_takes() {
    const Timeline& own = changes_.schedule_[id_];
    for (const Take& take : own.takes) {
      if (take_of(held_, take.key) != nullptr) continue;
      RouteResult* route = changes_.drafts_.take(take.key, id_);
      if (held_.find_withdrawn(take.key) != nullptr && route != nullptr && is_pending(route->state)) {
        advance(Holder::log, route->state, TakeState::withdrawn);
        route->reason = kStoppedByLostEntry;
        recall_frame(take, *route);
        route->levels = foresee(own, take);
        stopped_[take.key].emplace(now_, id_);
      } else if (take.entry > recovered_) {
        insert_by_place(next_, take);
      } else if (route != nullptr && is_pending(route->state)) {
        end_as_lost_entries_did(take, *route);
      }
    }
  }

  // They may have rescheduled it first. The node's timeline has its last frame, while any level is still its.
  void end_as_lost_entries_did(const Take& take, RouteResult& route) {
    changes_.abandon(id_, take, may_have_cut_until(), "the registry was recovered");
    if (route.state == TakeState::cancelled) {
      route.reason = "it was stopped by an entry that was lost in a forced recovery";
      recall_frame(take, route);
      stopped_[take.key].emplace(now_, id_);
      return;
    }
    for (std::size_t level = 0; level < held_.level_cuts.size(); ++level) {
      if (held_.level_cuts[level].salvo != take.key) continue;
      const FrameNumber first = redates_salvos_ ? route.frame : take.place;  // see State::redate
      route.frame = changes_.schedule_.first_due(id_, held_.level_cuts[level].due);
      route.rescheduled = route.rescheduled || route.frame != first;
      if (!take.is_open()) return;
      route.reason += ", and its frame was picked by an entry that was lost";
      date_from_opening(take);
      return;
    }
    recall_frame(take, route);
  }

  // No route may be before its salvo. So one whose pick is lost gets the soonest frame that could have been
  // picked.
  void date_from_opening(const Take& take) {
    SalvoResult& salvo = changes_.drafts_.record(take.key)->result;
    if (take.opens < salvo.time) {
      // The state does not know the house rate, but the salvo's frame and time both count from the epoch.
      const double period =
          static_cast<double>(epoch_ns(salvo.time)) / static_cast<double>(salvo.frame.value);
      salvo.frame =
          salvo.frame - std::llround(static_cast<double>((salvo.time - take.opens).count()) / period);
      salvo.time = take.opens;
    }
    for (RouteResult& route : salvo.routes) {
      if (route.destination == kNoDestination || route.state == TakeState::rejected) continue;
      route.rescheduled = route.frame != changes_.schedule_.first_due(route.destination, salvo.time);
    }
  }

  // Only a take whose frame has come can have missed it. A node that restarts forgets its new frames.
  void recall_frame(const Take& take, RouteResult& route) const {
    for (const pb::NewFrame& each : new_frames_) {
      if (each.key() != take.key || each.destination() != id_) continue;
      route.frame = decode_frame(each.frame());
      route.rescheduled = true;
      return;
    }
    if (changes_.schedule_.due(id_, route.frame) <= now_)
      route.reason += ", and it may have been given a later frame";
  }

  // Cancels and locks since the recovery could not meet the takes that only the node held.
  void stop_if_called_off(const Take& take) {
    const Take& held = *take_of(held_, take.key);
    const Record& salvo = *changes_.drafts_.record(held.key);
    const std::string& cancel = salvo.cancelled_by;
    const pb::Lock* lock = lock_on(salvo);
    if (!cancel.empty()) {
      changes_.stop_take(id_, held.key, cancel, false);
    } else if (lock != nullptr && !held.repair && take_of(own_, held.key) == nullptr &&
               !passes(*lock, held, salvo)) {
      changes_.stop_take(id_, held.key, describe(*lock),
                         held.immediate || due(held) <= decode_time(lock->since()));
      stopped_[held.key].emplace(locked_at(*lock), id_);
    } else if (held.closing) {
      changes_.stop_take(id_, held.key, kStoppedByLostEntry, true);
    }
  }

  // The log's timeline ends on the restored route. A lock that the restore could not see counts as any other.
  void follow_restore() {
    const pb::Unadopted::Restore& restore = node_.restore();
    const Record& salvo = *changes_.drafts_.record(digest(restore.salvo().result().id()));
    const bool is_locked = held_.lock && !restore.overrides();
    const bool is_left = is_locked || std::ranges::binary_search(restore.left(), id_);
    changes_.cancel_for(salvo, id_, is_left);
    if (take_of(own_, salvo.key) != nullptr) {
      if (is_locked) changes_.stop_take(id_, salvo.key, describe(*held_.lock), false);
    } else if (!is_left && salvo.cancelled_by.empty() && changes_.drafts_.take(salvo.key, id_) == nullptr) {
      changes_.add_take_of(salvo.key, id_, own_.base, own_.tags);
    }
  }

  TakeChanges& changes_;
  Stopped& stopped_;
  const pb::Unadopted& node_;
  const google::protobuf::RepeatedPtrField<pb::NewFrame>& new_frames_;
  const Revision recovered_;
  const bool spares_resends_;
  const bool dates_locks_;
  const bool heeds_set_back_;
  const bool redates_salvos_;
  const PlantTime now_;
  const DestinationId id_;
  const bool relocked_;
  const Timeline own_;   // the log's
  const Timeline held_;  // the node's
  Timeline next_;
};

Changed TakeChanges::adopt(const pb::AdoptEntry& entry, const pb::Unadopted& node,
                           const LostTakes& locked_out, PlantTime now) {
  Adoption::Stopped stopped;
  for (const pb::Timeline& held : entry.timelines()) Adoption(*this, node, entry, held, now, stopped).apply();
  const SalvoKey restore = digest(node.restore().salvo().result().id());
  for (const pb::AdoptEntry::Unawaited& each : entry.unawaited()) {
    const RouteResult* route = drafts_.take(restore, each.destination());
    if (route == nullptr || each.destination() >= schedule_.size()) continue;
    change_take(*route, drafts_.record(restore)->entry,
                [&](Timeline&, auto take) { take->awaited &= ~each.levels(); });
  }
  for (const pb::Timeline& held : entry.timelines()) {
    for (const pb::Take& take : held.takes()) {
      if (entry.stops_rejected()) stop_if_rejected(held.destination(), take.key());
    }
  }
  // These locks came before any node had told of the salvos.
  for (const pb::Unadopted::LostTake& lost : locked_out) {
    if (!stand_in_for(lost)) continue;
    stop_take(lost.destination(), lost.key(), describe(lost.lock()), false);
    stopped[lost.key()].emplace(decode_time(lost.lock().since()), lost.destination());
  }
  // What stops one take of an all-or-nothing salvo before its frame stops them all, at every node.
  for (const auto& [key, takes] : stopped) {
    const auto [when, id] = *takes.begin();
    Record& record = *drafts_.record(key);
    const RouteResult* first = drafts_.take(key, id);
    if (!record.result.require_all || record.result.time <= when || !record.cancelled_by.empty() ||
        (entry.dates_locks() && has_known_route_aired(record.result)) || first == nullptr ||
        !is_called_off(first->state) || schedule_.due(id, first->frame) <= when)
      continue;
    record.cancelled_by = fmt::format("all routes were required, and that of \"{}\" was stopped: {}",
                                      schedule_.name_of(*first), first->reason);
    for (RouteResult& route : record.result.routes) stop(record, route, record.cancelled_by, false);
    drop_settings_if_void(record);
  }
  return commit();
}

// The salvo was lost, sent again, and put on record without this take. A salvo's second route to a
// destination is rejected too, and that comes after its take.
void TakeChanges::stop_if_rejected(DestinationId id, SalvoKey key) {
  const Record* salvo = drafts_.record(key);
  if (salvo == nullptr) return;
  const auto first = std::ranges::find(salvo->result.routes, id, &RouteResult::destination);
  const Take* take = take_of(schedule_[id], key);
  if (take == nullptr || first == salvo->result.routes.end() || first->state != TakeState::rejected) return;
  stop_take(id, key, "it was rejected when its salvo was sent again",
            schedule_.due(id, take->place) <= salvo->result.asked);
}

// Puts a take that sets nothing in its place, for a lock to stop as it would any other. Its node then learns
// of that as it is adopted. Returns false if this has been done already, or the lock came after its frame.
bool TakeChanges::stand_in_for(const pb::Unadopted::LostTake& lost) {
  Record* record = drafts_.record(lost.key());
  if (record == nullptr || lost.route() >= record->result.routes.size() ||
      !is_blank(record->result.routes[lost.route()]))
    return false;
  const DestinationId id = lost.destination();
  if (drafts_.take(lost.key(), id) != nullptr || record->result.time <= decode_time(lost.lock().since()))
    return false;
  const FrameNumber frame = schedule_.first_due(id, record->result.time);
  record->result.routes[drafts_.add_take(*record, id, lost.route())].frame = frame;
  schedule_.edit(id, [&](Timeline& timeline) {
    insert_by_place(timeline, {.key = record->key,
                               .entry = record->entry,
                               .place = frame,
                               .frame = frame,
                               .named_by = revision_,
                               .flows = Flows(timeline.base.size(), kKeepFlow),
                               .route = lost.route()});
  });
  return true;
}

void TakeChanges::restore(SalvoKey key, std::span<const RouteRequest> routes,
                          const std::set<SalvoKey>& spared) {
  const Record& salvo = *drafts_.record(key);
  for (const DestinationId id : schedule_.busy().all()) cancel_for(salvo, id, true, spared);
  for (const RouteRequest& route : routes)
    add_take_of(key, route.destination, {route.flows.begin(), route.flows.end()}, route.tags);
  commit();
}

Changed TakeChanges::put_off(SalvoKey restore, FrameNumber frame, PlantTime time) {
  Record& record = *history_.edit(restore);
  record.result.frame = frame;
  record.result.time = time;
  for (RouteResult& route : record.result.routes) {
    if (!is_pending(route.state)) continue;
    change_take(route, record.entry, [&](Timeline& timeline, auto take) {
      Take moved = std::move(*take);
      timeline.takes.erase(take);
      route.frame = moved.place = moved.frame = schedule_.first_due(route.destination, time);
      moved.named_by = revision_;
      insert_by_place(timeline, std::move(moved));
    });
  }
  return commit();
}

// A take whose frame has come stands if it cut, so that what is left as it plays is not put back. One that is
// under way may still cut too, unless that would be after the restore's own take.
void TakeChanges::cancel_for(const Record& restore, DestinationId id, bool is_left,
                             const std::set<SalvoKey>& spared) {
  const auto takes = schedule_[id].takes;  // a copy, since stopping one edits them
  for (const Take& take : takes) {
    if (take.repair || take.entry == kGap || take.key == restore.key || spared.contains(take.key)) continue;
    const PlantTime due = schedule_.due(id, take.place);
    const bool is_under_way = take.immediate && (is_left || due <= restore.result.time);
    stop_take(id, take.key, kCancelledByRestore, due <= restore.result.asked || is_under_way);
  }
}

// Unless the destination will play that route whatever becomes of its other takes. It is forced, since the
// operator has been warned of absent sources, but waits for media that is only held up.
void TakeChanges::add_take_of(SalvoKey restore, DestinationId id, const Flows& flows,
                              const StreamTags& tags) {
  const auto leaves_it = [&](const Take& take) {
    StreamTags after = tags;
    overlay(after, take);
    return changes_nothing(flows, take.flows) && after == tags;
  };
  const Timeline& timeline = schedule_[id];
  if (timeline.base == flows && timeline.tags == tags && std::ranges::all_of(timeline.takes, leaves_it))
    return;
  Record& record = *drafts_.record(restore);
  const FrameNumber frame = schedule_.first_due(id, record.result.time);
  const std::uint32_t route = drafts_.add_take(record, id, record.result.routes.size());
  record.result.routes[route].frame = frame;
  schedule_.edit(id, [&](Timeline& added_to) {
    insert_by_place(added_to, {.key = restore,
                               .entry = record.entry,
                               .place = frame,
                               .frame = frame,
                               .named_by = revision_,
                               .flows = flows,
                               .force = true,
                               .immediate = true,
                               .awaited = kAllLevels,
                               .route = route,
                               .tags = tags});
    added_to.revision = revision_;
    added_to.failed = false;
  });
  changed_.push_back(id);
}

void TakeChanges::stop_take(DestinationId id, SalvoKey key, const std::string& cause, bool near) {
  RouteResult* route = drafts_.take(key, id);
  if (route == nullptr) return;
  Record& record = *drafts_.record(key);
  stop(record, *route, cause, near);
  drop_settings_if_void(record, cause);
}

}  // namespace fabric::registry
