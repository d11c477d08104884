#include "registry/state/relocks.h"

#include "control/codec.h"
#include "registry/state/state.h"

namespace fabric::registry {

const pb::Lock* first_lock_after(const pb::Unadopted& node, DestinationId destination, PlantTime asked) {
  for (const pb::Unadopted::Relock& each : node.relocks()) {
    if (each.destination() == destination && !each.lifts() && each.by().since() >= epoch_ns(asked))
      return &each.by();
  }
  return nullptr;
}

// Before the log's own lock is changed.
void State::note_relock(DestinationId destination, const pb::Lock& by, const pb::SalvoEntry& entry) {
  pb::Unadopted* node = unadopted_of(destination);
  if (node == nullptr) return;
  const bool lifts = entry.result().verb() == static_cast<std::uint32_t>(Verb::unlock);
  const bool overrides = entry.intent().override_locks() && entry.intent().seen_locks().empty();
  bool after_restore = std::ranges::binary_search(node->relocked(), destination);
  if (after_restore) {
    for (const pb::Unadopted::Relock& each : node->relocks()) {
      if (each.destination() != destination) continue;
      if (each.by().owner() == by.owner() && each.lifts() == lifts && each.has_overrides() == overrides)
        return;
      after_restore = false;
    }
  }
  pb::Unadopted::Relock& noted = *node->add_relocks();
  noted.set_destination(destination);
  *noted.mutable_by() = by;
  noted.set_lifts(lifts);
  noted.set_after_restore(after_restore);
  if (const auto& lock = timeline(destination).lock) noted.set_replaced(lock->since());
  if (!overrides) return;
  noted.mutable_overrides()->set_id(entry.result().id());
  noted.mutable_overrides()->set_who(entry.result().who());
}

// The node's lock stays unless one of them had the right to change it.
void State::judge_relocks(pb::Unadopted& node, const pb::Timeline& held) {
  const DestinationId id = held.destination();
  bool is_met = false;
  for (const pb::Unadopted::Relock& each : node.relocks()) {
    if (each.destination() != id) continue;
    if (each.after_restore() || each.replaced() == held.lock().since() ||
        each.by().owner() == held.lock().owner())
      return;
    if (each.has_overrides()) {
      SalvoResult by{.id = each.overrides().id(),
                     .who = each.overrides().who(),
                     .asked = decode_time(each.by().since())};
      by.verb = each.lifts() ? Verb::unlock : Verb::lock;
      return note_override(by, {.destination = id}, held.lock());
    }
    is_met = true;
  }
  if (!is_met) return;
  // A lock has promised to stop the node's takes, whoever turns out to own the destination.
  if (first_lock_after(node, id, {}) != nullptr) return set_lock(id, std::make_shared<pb::Lock>(held.lock()));
  auto& relocked = *node.mutable_relocked();
  relocked.erase(std::remove(relocked.begin(), relocked.end(), id), relocked.end());
}

}  // namespace fabric::registry
