// Taking takes back, by a cancel or a lock. One that is far enough off is withdrawn at once. Any other is
// `closing`, so that a salvo which is about to cut is not split, and one that has just cut is left alone.
// An all-or-nothing salvo whose closing take then misses is withdrawn whole, and what had cut is put back.
#include <fmt/core.h>

#include "control/codec.h"
#include "control/timing.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"
#include "registry/state/take_changes.h"
#include "registry/state/translation.h"

namespace fabric::registry {

Changed TakeChanges::cancel(const pb::CancelEntry& entry) {
  Record* record = drafts_.record(entry.key());
  if (record == nullptr) return {};
  const std::string cause = entry.who().empty() ? "cancelled" : "cancelled by " + entry.who();
  if (!entry.settings().empty()) {
    if (!entry.near()) cancel_part(entry, *record, cause);
    return commit();
  }
  for (RouteResult& route : record->result.routes)
    stop(*record, route, cause,
         entry.near() || (entry.near_for_nodes() && route.destination != kNoDestination));
  record->closes_whole = record->result.require_all;
  if (!entry.near()) {
    record->cancelled_by = cause;
    drop_settings_if_void(*record, cause);
  }
  return commit();
}

// An all-or-nothing salvo that has yet to cut one of those destinations cuts none of its others.
void TakeChanges::stop_rest_of_cues(std::span<const DestinationId> removed, PlantTime now) {
  std::map<SalvoKey, DestinationId> cues;
  for (const DestinationId id : removed) {
    for (const Take& take : schedule_[id].takes) {
      const auto cue = take.immediate || take.repair || take.yields ? nullptr : history_.record(take.key);
      if (cue && cue->result.require_all && cue->result.time > now && !has_known_route_aired(cue->result))
        cues.emplace(take.key, id);
    }
  }
  for (const auto& [key, id] : cues) {
    Record& record = *drafts_.record(key);
    const std::string cause = cause_for_all({.destination = id}, "removed from the plant");
    for (RouteResult& route : record.result.routes) {
      if (!std::ranges::binary_search(removed, route.destination)) {
        stop(record, route, cause, false);
      } else if (const Take* take = schedule_[route.destination].find(record.entry)) {
        abandon(route.destination, *take, now + timing::kContact,
                "its destination was removed from the plant");
      }
    }
    if (std::ranges::any_of(record.result.routes, is_blank)) record.cancelled_by = cause;
    drop_settings_if_void(record);
  }
  commit();
}

// Nobody asked for the black or silence that such a cue would become. A take that was asked for at once, or
// has come due, is its destination's route already, and fares as any route does.
void TakeChanges::stop_sourceless(const Translation& translation, PlantTime now) {
  const std::string cause =
      "cancelled by a restart with a plant file in which its source is gone, or no longer fits";
  std::vector<std::pair<SalvoKey, DestinationId>> cues;
  for (DestinationId id = 0; id < schedule_.size(); ++id) {
    for (const Take& take : schedule_[id].takes) {
      if (!take.immediate && !take.repair && schedule_.due(id, take.place) > now &&
          translation.loses_source(id, take.flows))
        cues.emplace_back(take.key, id);
    }
  }
  std::map<SalvoKey, std::string> stopped_whole;
  for (const auto& [key, destination] : cues) {
    RouteResult* route = drafts_.take(key, destination);
    if (route == nullptr) continue;
    Record& record = *drafts_.record(key);
    stop(record, *route, cause, false);
    if (record.result.require_all) stopped_whole.try_emplace(key, cause_for_all(*route, cause));
    drop_activations(record, destination);
    drop_settings_if_void(record);
  }
  for (const auto& [key, shared_cause] : stopped_whole) {
    Record& record = *drafts_.record(key);
    for (RouteResult& route : record.result.routes) stop(record, route, shared_cause, false);
    drop_settings_if_void(record);
  }
  commit();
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
          if (change.level == named.level()) route->cancelled.push_back(change);
        }
        changed->flows = rest;
        changed->named_by = revision_;
      });
    }
  }
  for (const pb::SettingChange& named : entry.settings())
    drop_setting(record, find_setting(settings_.of(named.node()).by_key, named.key()), cause);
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
    std::ranges::find(timeline.takes, record.entry, &Take::entry)->closing = closing;
  });
}

void TakeChanges::withdraw(const Record& record, RouteResult& route, const std::string& cause) {
  const auto remove = [&](Timeline& timeline, auto take) {
    advance(Holder::log, route.state, TakeState::withdrawn);
    route.reason = cause;
    route.levels = foresee(timeline, *take);
    const FrameNumber soonest =
        take->awaits_pick() ? schedule_.first_due(route.destination, take->opens) : take->place;
    timeline.withdrawn.push_back({record.key, schedule_.due(route.destination, soonest), revision_,
                                  take->flows, take->reschedules > 0 ? take->frame : FrameNumber{}});
    take->entry = kGap;
    std::ranges::fill(take->flows, kKeepFlow);
    has_gaps_ = true;
  };
  change_take(route, record.entry, remove);
}

void TakeChanges::drop_settings_if_void(Record& record, const std::string& cause) {
  const auto& routes = record.result.routes;
  const bool goes_on = std::ranges::any_of(routes, stands, &RouteResult::state);
  const auto still_stands = [&](std::uint32_t route) {
    return route >= routes.size() || stands(routes[route].state);
  };
  const auto is_needless = [&](const pb::Setting::Value& value) {
    return value.salvo() == record.key && !value.needed_by().empty() &&
           std::ranges::none_of(value.needed_by(), still_stands);
  };
  if (!settings_by_salvo_) settings_by_salvo_ = settings_.by_salvo();
  const auto [first, last] = settings_by_salvo_->equal_range(record.key);
  for (auto was = first; was != last; ++was) {
    if (goes_on && std::ranges::none_of(was->second->values(), is_needless)) continue;
    drop_setting(record, find_setting(settings_.of(was->second->node()).by_key, was->second->key()), cause);
  }
}

// Of a take that has failed. They would push out those that its receivers still play.
void TakeChanges::drop_activations(const Record& record, DestinationId destination) {
  const Catalog& catalog = *schedule_.catalog();
  const auto& item = catalog.destinations(static_cast<int>(destination));
  if (std::cmp_greater_equal(item.node(), catalog.processes_size())) return;
  const SettingsByKey& held = settings_.of(catalog.processes(static_cast<int>(item.node()))).by_key;
  for (const pb::Catalog::Level& level : catalog.shapes(static_cast<int>(item.shape())).levels())
    settings_.cancel(record.key, revision_,
                     find_setting(held, setting_key::receiver(item.name(), level.name())));
}

void TakeChanges::drop_setting(Record& record, const SettingPtr& setting, const std::string& cause) {
  if (settings_.cancel(record.key, revision_, setting) && !is_receiver(*setting))
    record.result.called_off.push_back({setting->key(), cause});
}

}  // namespace fabric::registry
