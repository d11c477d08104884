// Locks, saved salvos, drains and changes to the plant. Their verdicts are reached here, in the log's order,
// so two that race cannot both win.
#include "control/codec.h"
#include "registry/core/state.h"

namespace fabric::registry {
namespace {

void reject(SalvoResult& result, std::string reason) {
  result.outcome = Outcome::rejected;
  result.refusal = Refusal::invalid;
  result.reason = std::move(reason);
}

}  // namespace

State::Changed State::apply_edit(const pb::SalvoEntry& entry, bool confirms, SalvoResult& result) {
  if (result.outcome != Outcome::accepted) return {};
  if (result.verb == Verb::lock || result.verb == Verb::unlock) return apply_locks(entry, confirms, result);
  const pb::Intent& intent = entry.intent();
  if (result.verb == Verb::replant) {
    Changed changed;
    if (std::string refusal = apply_replant(entry, changed); !refusal.empty())
      reject(result, std::move(refusal));
    return changed;
  }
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
    return reject(
        result,
        "another process was drained or undrained, or the plant changed, at the same moment; ask again");
  } else {
    drains.names.insert(result.subject);
  }
  drains_ = std::make_shared<const Drains>(std::move(drains));
}

// Whether `route` may change a lock that is `held`. It is told why not, or what it overrides.
bool State::pass_lock(const pb::Lock* held, const pb::Intent& intent, const SalvoResult& result,
                      RouteResult& route) {
  if (held == nullptr || held->owner() == user_of(result.who)) return true;
  route.locked = true;
  if (!intent.override_locks()) {
    route.state = RouteState::rejected;
    route.reason = describe(*held);
    return false;
  }
  route.reason = "overrode: it was " + describe(*held);
  note_override(result, route, *held);
  return true;
}

State::Changed State::apply_locks(const pb::SalvoEntry& entry, bool confirms, SalvoResult& result) {
  const auto lock = std::make_shared<pb::Lock>();
  lock->set_owner(std::string(user_of(result.who)));
  lock->set_reason(entry.intent().note());
  lock->set_since(epoch_ns(result.asked));

  for (RouteResult& route : result.routes) {
    if (route.state != RouteState::accepted || route.destination == kNoDestination) continue;
    if (route.destination >= timelines_.size()) throw FormatError();
    if (pass_lock(timeline(route.destination).lock.get(), entry.intent(), result, route))
      set_lock(route.destination, result.verb == Verb::lock ? lock : nullptr);
  }
  ThirdPartyLocks locks = *third_party_locks_;
  for (const pb::ThirdPartyTarget& target : entry.third_parties()) {
    if (target.route() >= result.routes.size() || target.salvos_size() != target.names_size())
      throw FormatError();
    RouteResult& route = result.routes[target.route()];
    if (!pass_lock(find_lock(locks, target.id()), entry.intent(), result, route)) continue;
    locks.erase(target.id());
    if (result.verb == Verb::lock) locks[target.id()] = third_party_lock(target.id(), route.name, *lock);
  }
  set_locks(std::move(locks));
  if (std::ranges::count(result.routes, RouteState::accepted, &RouteResult::state) == 0)
    reject(result, "every destination was rejected");
  return result.verb == Verb::lock ? stop_takes(*lock, entry, confirms, result) : Changed{};
}

const std::string& State::name_of(const RouteResult& route) const {
  return route.destination == kNoDestination ? route.name : catalog_->destinations(route.destination).name();
}

void State::set_lock(DestinationId destination, std::shared_ptr<const pb::Lock> lock) {
  Timeline locked = timeline(destination);
  locked.lock = std::move(lock);
  store(destination, std::move(locked));
}

void State::note_override(const SalvoResult& by, const RouteResult& route, const pb::Lock& lock) {
  pb::Override override;
  override.set_time(epoch_ns(by.asked));
  override.set_who(by.who);
  override.set_salvo(by.id);
  override.set_verb(static_cast<std::uint32_t>(by.verb));
  override.set_destination(name_of(route));
  *override.mutable_lock() = lock;
  overrides_.push_back(std::make_shared<const pb::Override>(std::move(override)));
  if (overrides_.size() > kMaxOverrides) overrides_.pop_front();
}

}  // namespace fabric::registry
