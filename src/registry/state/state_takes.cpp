// The entries that move takes on, by what their nodes have said.
#include <bitset>

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "registry/state/as_run.h"
#include "registry/state/miss_cause.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

void fail_if_undelivered(const pb::AmendEntry& entry, RouteResult& route) {
  for (const pb::Note& note : entry.undelivered()) {
    if (route.state != TakeState::relayed || note.name() != route.name) continue;
    advance(Holder::log, route.state, TakeState::failed);
    route.reason = note.reason();
  }
}

NodeWord word_in(const pb::TakeReport& report) {
  return {decode_enum(report.state(), kLastTakeState), &report};
}

}  // namespace

State::Changed State::apply_amend(const pb::AmendEntry& entry) {
  if (entry.renamed_size() != entry.frames_size()) throw FormatError();
  Drafts drafts(history_);
  Changed changed;
  for (const pb::TakeReport& report : entry.confirmed()) confirm(entry.key(), report, drafts, changed);
  Record* record = drafts.record(entry.key());
  if (record == nullptr) return changed;
  for (RouteResult& route : record->result.routes) fail_if_undelivered(entry, route);

  const auto amend = [&](DestinationId destination, auto change) {
    RouteResult* route = drafts.take(record->key, destination);
    const auto apply = [&](Timeline& timeline, auto take) { change(*route, timeline, take); };
    if (route != nullptr && is_pending(route->state) && change_take(destination, record->entry, apply))
      changed.push_back(destination);
  };
  for (int i = 0; i < entry.renamed_size(); ++i) {
    amend(entry.renamed(i), [&](RouteResult& route, Timeline& timeline, auto take) {
      route.frame = take->frame = decode_frame(entry.frames(i));
      // The first miss is the one that the operator saw.
      if (const std::string_view cause = cause_of_miss(entry, i); take->renames == 0 && !cause.empty())
        route.reason.append(route.reason.empty() ? "" : "; ").append("it was late because ").append(cause);
      route.renamed = true;
      take->named_by = revision_;
      take->renames += take->renames < std::numeric_limits<std::uint8_t>::max() ? 1 : 0;
      if (SABOTAGED("rename-goes-last")) std::rotate(take, take + 1, timeline.takes.end());
    });
  }
  for (const DestinationId destination : entry.failed()) {
    amend(destination, [](RouteResult& route, Timeline& timeline, auto take) {
      advance(Holder::log, route.state, TakeState::failed);
      route.reason = "its source was absent for a second, so the old sources play on";
      route.levels = foresee(timeline, *take);
      timeline.takes.erase(take);
      timeline.failed = true;
    });
  }
  for (const DestinationId destination : entry.stood()) {
    RouteResult* route = drafts.take(record->key, destination);
    if (route != nullptr && route->state == TakeState::closing) set_closing(*record, *route, false);
  }
  withdraw_closing(entry, *record, drafts, changed);
  commit(drafts);
  return changed;
}

void State::confirm(SalvoKey key, const pb::TakeReport& report, Drafts& drafts, Changed& changed) {
  const DestinationId destination = report.destination();
  const NodeWord word = word_in(report);
  if (!in_doubt_.contains(destination) || !may_become(Holder::log, TakeState::withdrawn, word.state)) return;
  Timeline timeline = this->timeline(destination);
  if (std::erase_if(timeline.withdrawn, [&](const Withdrawal& each) { return each.key == key; }) == 0) return;
  timeline.revision = revision_;
  store(destination, std::move(timeline));
  changed.push_back(destination);
  RouteResult* route = drafts.take(key, destination);
  if (route != nullptr && route->state == TakeState::withdrawn) conclude(*route, word);
}

// What plays does not change, so a node is told only of a take that it would otherwise go on reporting.
State::Changed State::apply_settle(const pb::SettleEntry& entry) {
  if (entry.destinations_size() != entry.entries_size() || entry.reported_size() != entry.reports_size())
    throw FormatError();
  Drafts drafts(history_);
  Changed changed;
  Flows played;                    // the base, without what this entry has folded into it that never aired
  std::bitset<kMaxLevels> unsure;  // levels that a take may have changed since
  for (const DestinationId destination : entry.destinations()) expect(destination);
  for (int i = 0, odd = 0; i < entry.destinations_size(); ++i) {
    const bool reported = odd < entry.reported_size() && std::cmp_equal(entry.reported(odd), i);
    const NodeWord word = reported ? word_in(entry.reports(odd++)) : NodeWord{TakeState::cut};
    const DestinationId destination = entry.destinations(i);
    if (!holds(destination, entry.entries(i)) || !is_over(word.state)) continue;
    Timeline& timeline = timelines_.edit(destination);
    const Take& take = timeline.takes.front();
    if (take.entry != entry.entries(i)) continue;
    if (changed.empty() || changed.back() != destination) {
      changed.push_back(destination);
      played = timeline.base;
      unsure.reset();
    }

    RouteResult unrecorded;
    RouteResult* route = drafts.take(take.key, destination);
    if (route == nullptr || !is_pending(route->state)) route = &unrecorded;
    route->levels = level_changes(played, take.flows);
    conclude(*route, word);
    Flows before = played;
    for (LevelChange& change : route->levels) {
      if (change.level >= played.size()) continue;
      if (!change.aired && is_one_of(word.state, {TakeState::unknown, TakeState::resumed}))
        unsure[change.level] = true;
      if (!change.aired) continue;
      if (unsure[change.level] && change.from == played[change.level]) change.from = kKeepFlow;
      before[change.level] = change.from;
      unsure[change.level] = false;
      played[change.level] = change.to;
    }
    if (has_aired(word.state) && !take.repair) {
      timeline.last_salvo = take.key;
      timeline.before_last = std::move(before);
    }
    overlay(timeline.base, take.flows);
    timeline.cut = std::max(timeline.cut, due(destination, take.frame));
    timeline.takes.erase(timeline.takes.begin());
    if (reported) timeline.revision = revision_;
    busy_.set(destination, !timeline.takes.empty());
  }
  commit(drafts);
  return changed;
}

// No node will ever speak of these takes. One for later than `gone_by` cannot have cut.
void State::abandon(DestinationId destination, const Take& take, PlantTime gone_by, std::string_view cause,
                    Drafts& drafts) {
  RouteResult* route = drafts.take(take.key, destination);
  if (route == nullptr || !is_pending(route->state)) return;
  const bool never = due(destination, take.frame) > gone_by;
  advance(Holder::log, route->state, never ? TakeState::cancelled : TakeState::unknown);
  route->levels = foresee(timeline(destination), take);
  route->reason = fmt::format("{} before its {}", cause, never ? "frame" : "cut was confirmed");
}

void State::abandon_withdrawals(DestinationId destination, Drafts& drafts) {
  for (const Withdrawal& withdrawal : timeline(destination).withdrawn) {
    RouteResult* route = drafts.take(withdrawal.key, destination);
    if (route != nullptr && route->state == TakeState::withdrawn) conclude(*route, {TakeState::lost});
  }
}

void State::abandon_removed(std::span<const DestinationId> destinations, PlantTime gone_by) {
  Drafts drafts(history_);
  for (const DestinationId destination : destinations) {
    for (const Take& take : timeline(destination).takes)
      abandon(destination, take, gone_by, "its destination was removed from the plant", drafts);
    abandon_withdrawals(destination, drafts);
  }
  commit(drafts);
}

void State::rebase(const std::map<DestinationId, Flows>& routes, PlantTime now) {
  Drafts drafts(history_);
  for (const auto& [destination, flows] : routes) {
    const Timeline& old = timeline(destination);
    Timeline rebased{.revision = old.revision, .base = flows, .cut = now, .lock = old.lock};
    for (const Take& take : old.takes) {
      if (!take.immediate && !take.repair && due(destination, take.place) >= now) {
        rebased.takes.push_back(take);
      } else {
        abandon(destination, take, PlantTime::max(), "the registry was recovered or restored", drafts);
      }
    }
    abandon_withdrawals(destination, drafts);
    store(destination, std::move(rebased));
  }
  commit(drafts);
}

void State::commit(Drafts& drafts) {
  for (auto& [key, draft] : drafts.all()) {
    Record& record = *draft.record;
    std::erase_if(record.closed_by, [&, salvo = key](const auto& each) {
      const RouteResult* route = drafts.take(salvo, each.first);
      return route == nullptr || route->state != TakeState::closing;
    });
    if (record.closed_by.empty()) {
      closing_.erase(key);
    } else {
      closing_.insert(key);
    }
    update_locks(record);
  }
}

}  // namespace fabric::registry
