// Locks, saved salvos and drains. Their verdicts are reached here, in the log's order, so two that race
// cannot both win.
#include "control/codec.h"
#include "registry/state.h"

namespace fabric::registry {
namespace {

void reject(SalvoResult& result, std::string reason) {
  result.outcome = Outcome::rejected;
  result.refusal = Refusal::invalid;
  result.reason = std::move(reason);
}

}  // namespace

State::Changed State::apply_edit(const pb::SalvoEntry& entry, SalvoResult& result) {
  if (result.verb == Verb::lock || result.verb == Verb::unlock) return apply_locks(entry, result);
  const pb::Intent& intent = entry.intent();
  if (result.verb >= Verb::drain) {
    apply_drain(intent, result);
    return {};
  }
  const auto revision = intent.has_revision() ? std::optional(intent.revision()) : std::nullopt;
  std::string refusal =
      revision || result.verb == Verb::erase ? library_->check(result.subject, revision) : "";
  Library library = *library_;
  if (refusal.empty() && result.verb == Verb::erase) library.erase(result.subject);
  if (refusal.empty() && result.verb == Verb::save) {
    pb::Saved saved;
    saved.set_name(result.subject);
    saved.set_description(intent.note());
    saved.set_require_all(result.require_all);
    saved.set_routes(intent.routes());
    saved.set_count(intent.count());
    saved.set_revision(revision_);
    saved.set_who(result.who);
    saved.set_time(epoch_ns(result.asked));
    refusal = library.put(std::move(saved));
  }
  if (refusal.empty()) {
    library_ = std::make_shared<const Library>(std::move(library));
  } else {
    reject(result, std::move(refusal));
  }
  return {};
}

// Each of two drains may be safe alone and not together, so one that was judged without the other is refused.
void State::apply_drain(const pb::Intent& intent, SalvoResult& result) {
  Drains drains{revision_, drains_->names};
  if (result.verb == Verb::undrain) {
    drains.names.erase(result.subject);
  } else if (!intent.note().empty()) {
    return reject(result, intent.note());
  } else if (intent.revision() < drains_->revision) {
    return reject(result, "another process was drained or undrained at the same moment; ask again");
  } else {
    drains.names.insert(result.subject);
  }
  drains_ = std::make_shared<const Drains>(std::move(drains));
}

State::Changed State::apply_locks(const pb::SalvoEntry& entry, SalvoResult& result) {
  const auto lock = std::make_shared<pb::Lock>();
  lock->set_owner(std::string(user_of(result.who)));
  lock->set_reason(entry.intent().note());
  lock->set_since(epoch_ns(result.asked));

  bool any = false;
  for (RouteResult& route : result.routes) {
    if (route.state != RouteState::accepted) continue;
    if (route.destination >= timelines_.size()) throw FormatError();
    const auto held = timeline(route.destination).lock;
    if (held && held->owner() != lock->owner()) {
      route.locked = true;
      if (!entry.intent().override_locks()) {
        route.state = RouteState::rejected;
        route.reason = describe(*held);
        continue;
      }
      route.reason = "overrode: it was " + describe(*held);
      note_override(result, route.destination);
    }
    set_lock(route.destination, result.verb == Verb::lock ? lock : nullptr);
    any = true;
  }
  if (!any) reject(result, "every destination was rejected");
  return result.verb == Verb::lock ? stop_takes(*lock, decode_time(entry.binds_from()), result) : Changed{};
}

// Nodes fire what they hold without asking, so a lock has to take scheduled takes away from them.
State::Changed State::stop_takes(const pb::Lock& lock, PlantTime from, SalvoResult& result) {
  std::map<SalvoKey, std::set<DestinationId>> stopped;
  for (RouteResult& route : result.routes) {
    if (route.state != RouteState::accepted) continue;
    for (const Take& take : timeline(route.destination).takes) {
      const auto record = history_.record(take.key);
      if (!record || take.put_back || record->result.time < result.asked) continue;
      const SalvoResult& salvo = record->result;
      if (take.immediate || salvo.time < from) {
        route.reason = fmt::format("salvo \"{}\" was already under way, and still cuts", salvo.id);
      } else {
        stopped[take.key].insert(route.destination);
        route.reason = fmt::format("cancelled {}salvo \"{}\"",
                                   salvo.require_all ? "the whole of " : "its take in ", salvo.id);
      }
    }
  }

  Changed changed;
  for (auto& [key, destinations] : stopped) {
    const auto record = history_.record(key);
    const bool whole = record->result.require_all;
    const std::string cause =
        whole ? fmt::format("all routes were required, and \"{}\" was {}",
                            catalog_->destinations(*destinations.begin()).name(), describe(lock))
              : describe(lock);
    for (const RouteResult& route : record->result.routes) {
      if (whole && route.state == RouteState::accepted) destinations.insert(route.destination);
    }
    std::ranges::copy(withdraw(*record, cause, &destinations), std::back_inserter(changed));
  }
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  return changed;
}

void State::set_lock(DestinationId destination, std::shared_ptr<const pb::Lock> lock) {
  Timeline locked = timeline(destination);
  locked.lock = std::move(lock);
  store(destination, std::move(locked));
}

void State::note_override(const SalvoResult& by, DestinationId destination) {
  pb::Override override;
  override.set_time(epoch_ns(by.asked));
  override.set_who(by.who);
  override.set_salvo(by.id);
  override.set_verb(static_cast<std::uint32_t>(by.verb));
  override.set_destination(catalog_->destinations(destination).name());
  *override.mutable_lock() = *timeline(destination).lock;
  overrides_.push_back(std::make_shared<const pb::Override>(std::move(override)));
  if (overrides_.size() > kMaxOverrides) overrides_.pop_front();
}

}  // namespace fabric::registry
