// Locks, saved salvos, drains and changes to the plant. Their verdicts are reached here, in the log's order,
// so two that race cannot both win.
#include "control/codec.h"
#include "control/input_stream.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

void reject(SalvoResult& result, std::string reason) {
  result.outcome = Outcome::rejected;
  result.refusal = Refusal::invalid;
  result.reason = std::move(reason);
}

}  // namespace

Changed State::apply_edit(const pb::SalvoEntry& entry, SalvoResult& result) {
  if (result.outcome != Outcome::accepted) return {};
  if (result.verb == Verb::lock || result.verb == Verb::unlock) return apply_locks(entry, result);
  if (entry.has_booking()) {
    set_bookings(with_booking(*bookings_, entry.booking()));
    return {};
  }
  Changed changed;
  std::string refusal =
      std::visit(Cases{[&](const ask::Save& save) { return apply_save(save, result, entry.large_library()); },
                       [&](const ask::Erase& erase) { return apply_erase(erase); },
                       [&](const ask::Drain& drain) { return apply_drain(drain); },
                       [&](const ask::Undrain& undrain) { return apply_undrain(undrain); },
                       [&](const ask::NewEdition& edition) { return apply_edition(edition, entry, changed); },
                       [&](const ask::Acknowledge&) { return apply_acknowledge(result); },
                       [&](const ask::Enrol& asked) { return enrol(users_, asked, result); },
                       [&](const ask::Revoke& asked) { return revoke(users_, asked, result); },
                       [](const auto&) { return std::string("the entry does not say what it changes"); }},
                 decode(entry.intent()));
  if (!refusal.empty()) reject(result, std::move(refusal));
  return changed;
}

std::string State::apply_save(const ask::Save& save, const SalvoResult& result, bool large_library) {
  std::string refusal = save.revision ? library_->check(save.name, save.revision) : "";
  if (!refusal.empty()) return refusal;
  pb::Saved saved;
  saved.set_name(save.name);
  saved.set_description(save.description);
  saved.set_require_all(result.require_all);
  saved.set_routes(save.routes);
  saved.set_count(save.count);
  saved.set_keeps_levels(true);
  saved.set_revision(revision_);
  saved.set_who(result.who);
  saved.set_time(epoch_ns(result.asked));
  const pb::Saved* edited = save.edits ? library_->find(save.name) : nullptr;
  for (const auto& [key, tag] : input_tags()) {
    const std::uint32_t pairing = pairing_of(key, tag);
    if (edited == nullptr || std::ranges::count(edited->streams(), pairing) != 0 ||
        (save.edits == edited->revision() && std::ranges::count(save.afresh, key) != 0))
      saved.add_streams(pairing);
  }
  Library library = *library_;
  refusal = library.put(std::move(saved), large_library ? LibraryRoom() : kFormerLibraryRoom);
  if (refusal.empty()) set_library(std::move(library));
  return refusal;
}

// A revision tells what came after a save, so this log must count on from theirs.
void State::restore_library(Library library) {
  for (const auto& [name, saved] : library.salvos()) revision_ = std::max(revision_, saved->revision() + 1);
  set_library(std::move(library));
}

std::string State::apply_erase(const ask::Erase& erase) {
  if (std::string refusal = library_->check(erase.name, std::nullopt); !refusal.empty()) return refusal;
  Library library = *library_;
  library.erase(erase.name);
  set_library(std::move(library));
  return {};
}

// It changes nothing that plays, so no lock stands in its way and no node need be told.
std::string State::apply_acknowledge(const SalvoResult& result) {
  for (const RouteResult& route : result.routes) {
    if (route.destination >= schedule_.size() || !timeline(route.destination).failed) continue;
    schedule_.edit(route.destination, [](Timeline& timeline) { timeline.failed = false; });
  }
  return {};
}

// Each of two drains may be safe alone and not together, so one that was judged without the other is refused.
std::string State::apply_drain(const ask::Drain& drain) {
  if (!drain.judged.objection.empty()) return drain.judged.objection;
  if (drain.judged.revision < drains_->revision)
    return "another process was drained or undrained, or the plant changed, at the same moment; ask again";
  Drains drains{revision_, drains_->names, revision_};
  drains.names.insert(drain.process);
  drains_ = std::make_shared<const Drains>(std::move(drains));
  return {};
}

std::string State::apply_undrain(const ask::Undrain& undrain) {
  Drains drains{revision_, drains_->names, drains_->last_drain};
  drains.names.erase(undrain.process);
  drains_ = std::make_shared<const Drains>(std::move(drains));
  return {};
}

// Whether `route` may change a lock that is `held`. It is told why not, or what it overrides.
bool State::pass_lock(const pb::Lock* held, const pb::Intent& intent, const SalvoResult& result,
                      RouteResult& route) {
  if (held == nullptr || held->owner() == user_of(result.who)) return true;
  route.locked = true;
  if (!intent.override_locks() || !is_seen(intent.seen_locks(), held->since())) {
    route.state = TakeState::rejected;
    route.reason = describe(*held);
    return false;
  }
  route.reason = "overrode: it was " + describe(*held);
  note_override(result, route, *held);
  return true;
}

Changed State::apply_locks(const pb::SalvoEntry& entry, SalvoResult& result) {
  const auto lock = std::make_shared<pb::Lock>();
  lock->set_owner(std::string(user_of(result.who)));
  lock->set_reason(entry.intent().note());
  lock->set_since(epoch_ns(result.asked));

  Changed changed;
  for (RouteResult& route : result.routes) {
    if (route.state != TakeState::accepted || route.destination == kNoDestination) continue;
    if (route.destination >= schedule_.size()) throw FormatError();
    if (!pass_lock(timeline(route.destination).lock.get(), entry.intent(), result, route)) continue;
    if (entry.notes_relocks()) note_relock(route.destination, *lock, entry);
    schedule_.edit(route.destination, [&](Timeline& timeline) {
      timeline.lock = result.verb == Verb::lock ? lock : nullptr;
      timeline.revision = revision_;
    });
    changed.push_back(route.destination);
  }
  note_relocked(changed);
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
  if (std::ranges::count(result.routes, TakeState::accepted, &RouteResult::state) == 0)
    reject(result, "every destination was rejected");
  return result.verb == Verb::lock ? takes().stop_for(*lock, entry, result, std::move(changed), locked_out())
                                   : takes().release(std::move(changed), decode_time(entry.binds_from()));
}

void State::set_lock(DestinationId destination, std::shared_ptr<const pb::Lock> lock) {
  schedule_.edit(destination, [&](Timeline& timeline) { timeline.lock = std::move(lock); });
}

void State::note_override(const SalvoResult& by, const RouteResult& route, const pb::Lock& lock) {
  pb::Override override;
  override.set_time(epoch_ns(by.asked));
  override.set_who(by.who);
  override.set_salvo(by.id);
  override.set_verb(static_cast<std::uint32_t>(by.verb));
  override.set_destination(schedule_.name_of(route));
  *override.mutable_lock() = lock;
  overrides_.push_back(std::make_shared<const pb::Override>(std::move(override)));
  if (overrides_.size() > kMaxOverrides) overrides_.pop_front();
}

}  // namespace fabric::registry
