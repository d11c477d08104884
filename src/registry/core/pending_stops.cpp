#include "registry/core/pending_stops.h"

namespace fabric::registry {

// A new frame that followed a cancel or a lock into the log would put on air what that was meant to stop.
bool PendingStops::is_stopping(const Record& salvo) const {
  return leader_.is_cancelling(salvo.key) || undecided_.contains(salvo.key) ||
         (under_way_.is_locking_any() &&
          std::ranges::any_of(salvo.result.routes, [&](const RouteResult& route) {
            return under_way_.is_locking(route.destination);
          }));
}

// Until the takes that a lock or cancel has met are decided, the rest of an all-or-nothing salvo may yet have
// to be put back.
bool PendingStops::may_be_recalled(SalvoKey key) const {
  if (leader_.is_cancelling(key) || undecided_.contains(key)) return true;
  if (!under_way_.is_locking_any() && !leader_.queue().holds_lock()) return false;
  if (!met_by_locks_) met_by_locks_ = find_met_by_locks();
  const auto salvo = context_.state.history().record(key);
  return salvo && salvo->result.require_all &&
         (met_by_locks_->contains(key) ||
          (under_way_.is_locking(kNoDestination) &&
           std::ranges::count(salvo->result.routes, TakeState::relayed, &RouteResult::state) != 0));
}

// The salvos that have a take for a destination whose lock is on its way. One that waits in the queue counts,
// since it may have been sent before their frames.
boost::unordered_flat_set<SalvoKey> PendingStops::find_met_by_locks() const {
  boost::unordered_flat_set<SalvoKey> keys;
  std::vector<DestinationId> destinations = leader_.queue().to_be_locked();
  for (const auto& [destination, entries] : under_way_.locking()) destinations.push_back(destination);
  for (const DestinationId destination : destinations) {
    if (destination >= context_.state.destinations()) continue;
    for (const Take& take : context_.state.timeline(destination).takes) keys.insert(take.key);
  }
  return keys;
}

}  // namespace fabric::registry
