#include "registry/core/pending_stops.h"

namespace fabric::registry {
namespace {

bool is_reported_over(const Context& context, DestinationId destination, const Take* take) {
  return take != nullptr && !take->yields &&
         is_one_of(context.evidence.takes().of(context.plant, context.era(), destination, *take).state,
                   {TakeState::cut, TakeState::replaced});
}

// A lock then finds nothing of it to stop.
bool is_reported_over(const Context& context, SalvoKey key) {
  const auto salvo = context.state.history().record(key);
  return salvo && std::ranges::all_of(salvo->result.routes, [&](const RouteResult& route) {
           if (!is_pending(route.state)) return route.state != TakeState::relayed;
           return route.destination != kNoDestination &&
                  is_reported_over(context, route.destination,
                                   context.state.timeline(route.destination).find(salvo->entry));
         });
}

}  // namespace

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
// since it may have been sent before their frames. But it must not keep a salvo that is over from being
// settled: it may be waiting behind an armed salvo, which is waiting for just that.
boost::unordered_flat_set<SalvoKey> PendingStops::find_met_by_locks() const {
  boost::unordered_flat_set<SalvoKey> keys;
  boost::unordered_flat_set<SalvoKey> over;
  const auto meet = [&](DestinationId destination, bool is_queued) {
    if (destination >= context_.state.destinations()) return;
    for (const Take& take : context_.state.timeline(destination).takes) {
      if (keys.contains(take.key) || over.contains(take.key)) continue;
      const bool is_over =
          is_queued && is_reported_over(context_, destination, &take) && is_reported_over(context_, take.key);
      (is_over ? over : keys).insert(take.key);
    }
  };
  for (const auto& [destination, entries] : under_way_.locking()) meet(destination, false);
  for (const DestinationId destination : leader_.queue().to_be_locked()) meet(destination, true);
  return keys;
}

}  // namespace fabric::registry
