// The entries that move takes on, by what their nodes have said.
#include "registry/state/take_changes.h"

#include <fmt/format.h>

#include <bitset>

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "registry/state/as_run.h"
#include "registry/state/miss_cause.h"
#include "registry/state/take_failures.h"

namespace fabric::registry {
namespace {

void fail_if_undelivered(const pb::AmendEntry& entry, RouteResult& route) {
  for (const pb::Note& note : entry.undelivered()) {
    if (route.state != TakeState::relayed || note.name() != route.name) continue;
    advance(Holder::log, route.state, TakeState::failed);
    route.reason = note.reason();
  }
}

// The first miss is the one that the operator saw.
void note_new_frame(RouteResult& route, const Take& take, std::string_view cause) {
  route.frame = take.frame;
  route.rescheduled = true;
  if (take.reschedules == 0 && !cause.empty())
    route.reason.append(route.reason.empty() ? "" : "; ").append("it was late because ").append(cause);
}

// A put-back names no flows, so only its node's report says which levels it changed.
void note_put_back(Timeline& timeline, const Take& repair, std::span<const LevelChange> changes) {
  timeline.level_cuts.assign(timeline.base.size(), [&](std::size_t level) {
    const auto change = std::ranges::find(changes, level, &LevelChange::level);
    return change != changes.end() && change->aired ? LevelCut{timeline.cut, repair.key}
                                                    : timeline.level_cuts[level];
  });
}

// Both lists are in the order of their destinations.
std::string why_failed(const pb::AmendEntry& entry, DestinationId destination) {
  if (entry.node_behind()) return std::string(kNodeIsBehind);
  if (std::ranges::binary_search(entry.lapsed(), destination))
    return "it was a panel's press, and could not cut within 5 s";
  return std::ranges::binary_search(entry.unreached(), destination)
             ? "its source was present, but its media did not arrive"
             : std::string(kSourceWasAbsent);
}

ReportedTake reported_in(const pb::TakeReport& report) {
  return {decode_enum(report.state(), kLastTakeState), &report};
}

}  // namespace

Changed TakeChanges::amend(const pb::AmendEntry& entry) {
  if (entry.rescheduled_size() != entry.frames_size()) throw FormatError();
  if (entry.has_set_back()) settings_.set_back(entry.set_back(), revision_);
  for (const pb::TakeReport& report : entry.confirmed())
    confirm(report.key() != 0 ? report.key() : entry.key(), report);
  Record* record = drafts_.record(entry.key());
  if (record == nullptr) return commit();
  if (entry.has_picked() && !entry.brought_forward()) pick(entry.picked(), *record);
  const auto supports = entry.stops_unsupported() ? supports_of(*record) : std::vector<Support>();
  for (RouteResult& route : record->result.routes) fail_if_undelivered(entry, route);
  if (entry.stops_all()) stop_for_refusal(entry, *record);

  const auto amend = [&](DestinationId destination, auto change) {
    RouteResult* route = drafts_.take(record->key, destination);
    const auto apply = [&](Timeline& timeline, auto take) { change(*route, timeline, take); };
    if (route != nullptr && is_pending(route->state)) change_take(*route, record->entry, apply);
  };
  for (int i = 0; i < entry.rescheduled_size(); ++i) {
    amend(entry.rescheduled(i), [&](RouteResult& route, Timeline& timeline, auto take) {
      // It has cut already, on a pick that the log lacked. Its route learns that frame as it is settled.
      if (entry.has_picked()) {
        const FrameNumber frame = decode_frame(entry.frames(i));
        take->early = true;
        take->named_by = revision_;
        return bring_forward(
            timeline, record->entry, frame, [&](Take& earlier) { earlier.named_by = revision_; },
            has_first_pick_rules_ ? schedule_.due(route.destination, frame) : PlantTime::max());
      }
      take->frame = decode_frame(entry.frames(i));
      if (!take->aired) note_new_frame(route, *take, cause_of_miss(entry, i));
      take->named_by = revision_;
      take->reschedules += take->reschedules < std::numeric_limits<std::uint8_t>::max() ? 1 : 0;
      if (entry.brought_forward()) {
        take->place = take->frame;
        std::rotate(std::ranges::upper_bound(timeline.takes.begin(), take, take->place, {}, &Take::place),
                    take, take + 1);
      }
      if (SABOTAGED("rename-goes-last")) std::rotate(take, take + 1, timeline.takes.end());
    });
  }
  for (const DestinationId destination : entry.failed()) {
    amend(destination, [&](RouteResult& route, Timeline& timeline, auto take) {
      advance(Holder::log, route.state, TakeState::failed);
      route.reason = why_failed(entry, destination) + ", so the old sources play on";
      timeline.failed_on = take->frame;
      route.levels = foresee(timeline, *take);
      timeline.takes.erase(take);
      drop_activations(*record, destination);
      const auto is_later = [&](const Take& other) { return other.entry > record->entry; };
      if (entry.node_behind() && std::ranges::any_of(timeline.takes, is_later)) return;
      timeline.failed = true;
      timeline.node_behind = entry.node_behind();
    });
  }
  for (const DestinationId destination : entry.stood()) {
    RouteResult* route = drafts_.take(record->key, destination);
    if (route == nullptr || route->state != TakeState::closing) continue;
    set_closing(*record, *route, false);
  }
  withdraw_closing(entry, *record);
  stop_unsupported(*record, supports);
  return commit();
}

// The record then reads as if its entry had named that frame. If no take is open, as when its destinations
// have been removed, a client may have been given the bound already, and that stands.
void TakeChanges::pick(const pb::AmendEntry::Picked& picked, Record& record) {
  SalvoResult& salvo = record.result;
  const PlantTime time = decode_time(picked.time());
  const auto is_open = [&](const RouteResult& route) {
    const Take* take = schedule_.find(route, record.entry);
    return take != nullptr && take->is_open();
  };
  const bool awaits_pick =
      has_first_pick_rules_ ? salvo.outcome == Outcome::accepted : std::ranges::any_of(salvo.routes, is_open);
  if (time > salvo.time || !awaits_pick) return;
  const bool is_sure = picked.soonest_time() == 0;
  salvo.frame = decode_frame(is_sure ? picked.frame() : picked.soonest_frame());
  salvo.time = is_sure ? time : decode_time(picked.soonest_time());
  for (RouteResult& route : salvo.routes) {
    if (route.state == TakeState::rejected || route.destination >= schedule_.size()) continue;
    const FrameNumber frame = schedule_.first_due(route.destination, time);
    const FrameNumber first = schedule_.first_due(route.destination, salvo.time);
    if (!route.rescheduled) route.frame = is_pending(route.state) ? frame : first;
    route.rescheduled = route.frame != first;
    change_take(route, record.entry, [&](Timeline& timeline, auto take) {
      take->opens = {};
      take->alone = false;
      take->named_by = revision_;
      take->early = !is_sure;
      for (auto later = take + 1; picked.holds_back_later() && later != timeline.takes.end(); ++later) {
        if (later->is_open()) later->opens = std::max(later->opens, time);
      }
      const auto rename = [&](Take& earlier) { earlier.named_by = revision_; };
      if (has_first_pick_rules_) {
        bring_forward(timeline, record.entry, frame, rename, time);
      } else {
        // A route that is renamed has its salvo's place, like any other.
        const FrameNumber cuts_on = std::min(take->frame, frame);
        bring_forward(timeline, record.entry, first, rename);
        std::ranges::find(timeline.takes, record.entry, &Take::entry)->frame = cuts_on;
      }
      if (!SABOTAGED("silent-takeover")) end_taken_over(route.destination, timeline);
    });
  }
  for (const pb::Note& warning : picked.warnings()) {
    if (RouteResult* route = drafts_.take(record.key, warning.route());
        route != nullptr && is_pending(route->state))
      route->reason.append(route->reason.empty() ? "" : "; ").append(warning.reason());
  }
}

// A take whose salvo's frame is after that of a later one never plays, whatever then becomes of that one. The
// log says so at once, and so does the first answer. Even a node that was not heard holds no sooner pick.
void TakeChanges::end_taken_over(DestinationId destination, Timeline& timeline) {
  for (std::size_t i = timeline.takes.size(); i-- > 0;) {
    const Take& take = timeline.takes[i];
    if (take.place == take.frame || !take.immediate || take.is_open() || take.reschedules > 0) continue;
    const auto cuts_sooner = [&](const Take& later) { return !later.is_open() && later.frame < take.frame; };
    if (has_first_pick_rules_ && (take.early || !is_covered(timeline, take, cuts_sooner))) continue;
    const Record* salvo = drafts_.record(take.key);
    RouteResult* route = drafts_.take(take.key, destination, take.route);
    if (salvo == nullptr || route == nullptr || !is_pending(route->state)) continue;
    const FrameNumber first = schedule_.first_due(destination, salvo->result.time);
    const auto is_sooner = [&](const Take& later) { return !later.is_open() && later.place < first; };
    if (has_first_pick_rules_ ? route->rescheduled : !is_covered(timeline, take, is_sooner)) continue;
    route->levels = foresee(timeline, take);
    conclude(*route, {TakeState::replaced});
    timeline.takes.erase(timeline.takes.begin() + static_cast<std::ptrdiff_t>(i));
  }
}

// A route that was taken for rescheduled may turn out to have cut on its salvo's own frame. If it was
// withdrawn it keeps the frame that it had, as any other does that cut on an earlier one.
void TakeChanges::end(SalvoKey key, RouteResult& route, ReportedTake reported) {
  const FrameNumber had = route.frame;
  // Those rules heed a held frame only in a report of what aired.
  std::optional<pb::TakeReport> heeded;
  if (has_first_pick_rules_ && reported.report != nullptr &&
      (!has_aired(reported.state) || reported.report->to().empty())) {
    heeded.emplace(*reported.report).clear_held_frame();
    reported.report = &*heeded;
  }
  conclude(route, reported);
  const auto salvo = route.frame < had ? history_.record(key) : nullptr;
  if (!salvo || route.frame != schedule_.first_due(route.destination, salvo->result.time)) return;
  route.rescheduled = is_called_off(route.state);
  if (route.rescheduled) route.frame = had;
}

void TakeChanges::confirm(SalvoKey key, const pb::TakeReport& report) {
  const DestinationId destination = report.destination();
  const ReportedTake reported = reported_in(report);
  if (!schedule_.in_doubt().contains(destination) ||
      !may_become(Holder::log, TakeState::withdrawn, reported.state))
    return;
  const Withdrawal* withdrawal = schedule_[destination].find_withdrawn(key);
  if (withdrawal == nullptr) return;
  const std::ptrdiff_t at = withdrawal - schedule_[destination].withdrawn.data();
  schedule_.edit(destination, [&](Timeline& timeline) {
    timeline.withdrawn.erase(timeline.withdrawn.begin() + at);
    timeline.revision = revision_;
  });
  changed_.push_back(destination);
  RouteResult* route = drafts_.take(key, destination);
  if (route != nullptr && route->state == TakeState::withdrawn) end(key, *route, reported);
}

// What plays does not change, so a node is told only of a take that it would otherwise go on reporting.
Changed TakeChanges::settle(const pb::SettleEntry& entry) {
  if (entry.destinations_size() != entry.entries_size() || entry.reported_size() != entry.reports_size())
    throw FormatError();
  Flows played;                    // the base, without what this entry has folded into it that never aired
  StreamTags tags;                 // of that
  std::bitset<kMaxLevels> unsure;  // levels that a take may have changed since
  for (const DestinationId destination : entry.destinations()) schedule_.prefetch_for(destination);
  for (const DestinationId destination : entry.destinations()) schedule_.prefetch_takes(destination);
  std::vector<std::pair<SalvoKey, std::uint32_t>> routes;
  routes.reserve(entry.destinations_size());
  for (int i = 0; i < entry.destinations_size(); ++i) {
    if (!schedule_.holds(entry.destinations(i), entry.entries(i))) continue;
    const Take& take = *schedule_[entry.destinations(i)].find(entry.entries(i));
    routes.emplace_back(take.key, take.route);
  }
  history_.prefetch_for(routes);
  for (int i = 0, odd = 0; i < entry.destinations_size(); ++i) {
    const bool has_report = odd < entry.reported_size() && std::cmp_equal(entry.reported(odd), i);
    const ReportedTake reported =
        has_report ? reported_in(entry.reports(odd++)) : ReportedTake{TakeState::cut};
    const DestinationId destination = entry.destinations(i);
    if (!schedule_.holds(destination, entry.entries(i)) || !can_be_settled(reported.state)) continue;
    const Timeline& timeline = schedule_[destination];
    const Take& take = timeline.takes.front();
    if (take.entry != entry.entries(i)) continue;
    if (changed_.empty() || changed_.back() != destination) {
      changed_.push_back(destination);
      played = timeline.base;
      tags = timeline.tags;
      unsure.reset();
    }
    const bool skipped = reported.state == TakeState::skipped;
    if (take.yields && (skipped || !changes_nothing(timeline.base, take.flows))) {
      end_yielding(destination, skipped ? decode_flows(reported.report->from()) : Flows());
      continue;
    }
    if (skipped) continue;  // the lock has since gone, so its node will report a miss

    RouteResult unrecorded;
    RouteResult* route = drafts_.take(take.key, destination, take.route);
    if (route == nullptr || !is_pending(route->state)) route = &unrecorded;
    route->levels = level_changes(played, take.flows);
    end(take.key, *route, reported);
    if (take.repair && !has_aired(reported.state)) {
      route->reason = reported.state == TakeState::unknown
                          ? "its node restarted on the right sources, and cannot tell whether this had played"
                          : "it was not needed, since the right sources were playing";
      route->levels = put_back_levels(timeline.base);
    }
    // A node that states what it cut from leaves out what it doubts, so an earlier take casts no doubt on
    // that.
    const bool stated = entry.trusts_from() && has_report && reported.state == TakeState::cut &&
                        !reported.report->from().empty();
    Flows before = played;
    StreamTags tags_before = tags;
    for (LevelChange& change : route->levels) {
      if (change.level >= played.size()) continue;
      if (!change.aired && is_one_of(reported.state, {TakeState::unknown, TakeState::resumed}))
        unsure[change.level] = true;
      if (!change.aired) continue;
      if (!stated && unsure[change.level] && change.from == played[change.level]) change.from = kKeepFlow;
      if (change.from != played[change.level]) tags_before.set(change.level, kLostStream);
      tags.set(change.level, (take.repair ? timeline.tags : take.tags)[change.level]);
      before[change.level] = change.from;
      unsure[change.level] = false;
      played[change.level] = change.to;
    }
    schedule_.edit(destination, [&](Timeline& folded) {
      const Take& first = folded.takes.front();
      if (has_aired(reported.state) && !first.repair) {
        folded.failed = folded.failed && first.frame <= folded.failed_on;
        folded.last_salvo = first.key;
        folded.before_last = std::move(before);
        folded.tags_before_last = std::move(tags_before);
      }
      // A node that has just restarted may have left a closing take out.
      if (has_report || first.closing) folded.revision = revision_;
      fold(folded, first, schedule_.due(destination, first.frame));
      if (first.repair) note_put_back(folded, first, route->levels);
      folded.takes.erase(folded.takes.begin());
    });
  }
  for (const pb::TakeReport& aired : entry.aired()) note_aired(aired.destination(), aired.key());
  return commit();
}

// The replicas that heard of the cut may all restart before a cancel or a lock asks whether there was one.
void TakeChanges::note_aired(DestinationId destination, SalvoKey key) {
  if (destination >= schedule_.size()) return;
  schedule_.edit(destination, [&](Timeline& timeline) {
    for (Take& take : timeline.takes) take.aired = take.aired || take.key == key;
  });
}

// No node will ever speak of these takes. One for later than `gone_by` cannot have cut.
void TakeChanges::abandon(DestinationId destination, const Take& take, PlantTime gone_by,
                          std::string_view cause) {
  RouteResult* route = drafts_.take(take.key, destination);
  if (route == nullptr || !is_pending(route->state)) return;
  const bool never = (take.is_open() ? take.opens : schedule_.due(destination, take.frame)) > gone_by;
  advance(Holder::log, route->state, never ? TakeState::cancelled : TakeState::unknown);
  route->levels = foresee(schedule_[destination], take);
  route->reason = fmt::format("{} before its {}", cause, never ? "frame" : "cut was confirmed");
}

void TakeChanges::abandon(DestinationId destination, const Withdrawal& withdrawal) {
  RouteResult* route = drafts_.take(withdrawal.key, destination);
  if (route != nullptr && route->state == TakeState::withdrawn) conclude(*route, {TakeState::lost});
}

// Its node may hear too late to stop a cue, and can never say so.
void TakeChanges::withdraw_unheard(DestinationId removed, PlantTime gone_by) {
  for (const Take& take : schedule_[removed].takes) {
    RouteResult* route = drafts_.take(take.key, removed);
    if (route == nullptr || !is_pending(route->state) || schedule_.due(removed, take.frame) <= gone_by)
      continue;
    advance(Holder::log, route->state, TakeState::withdrawn);
    conclude(*route, {TakeState::lost});
    route->levels = foresee(schedule_[removed], take);
    route->reason = "its destination was removed from the plant before its frame";
  }
  commit();
}

void TakeChanges::abandon_removed(std::span<const DestinationId> destinations, PlantTime gone_by) {
  for (const DestinationId destination : destinations) {
    for (const Take& take : schedule_[destination].takes)
      abandon(destination, take, gone_by, "its destination was removed from the plant");
    for (const Withdrawal& withdrawal : schedule_[destination].withdrawn) abandon(destination, withdrawal);
  }
  commit();
}

Changed TakeChanges::commit() {
  std::ranges::sort(changed_);
  changed_.erase(std::unique(changed_.begin(), changed_.end()), changed_.end());
  for (const DestinationId destination : changed_) {
    if (!has_gaps_) break;
    schedule_.edit(destination, [](Timeline& timeline) {
      auto& takes = timeline.takes;
      const auto is_gap = [](const Take& take) { return take.entry == kGap; };
      takes.erase(std::remove_if(takes.begin(), takes.end(), is_gap), takes.end());
    });
  }
  const std::vector<Record*> records = drafts_.finish();
  for (Record* drafted : records) {
    Record& record = *drafted;
    const SalvoKey key = record.key;
    std::erase_if(record.closed_by, [&, salvo = key](const auto& each) {
      const RouteResult* route = drafts_.take(salvo, each.first);
      return route == nullptr || route->state != TakeState::closing;
    });
    if (record.closed_by.empty()) {
      closing_.erase(key);
    } else {
      closing_.insert(key);
    }
  }
  update_locks(records);
  return std::exchange(changed_, {});
}

}  // namespace fabric::registry
