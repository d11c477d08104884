// A lock that meets thousands of salvos does so in steps, since nothing else moves while an entry is applied.
// Its own entry meets all that are near. The leader then proposes a step at a time, and the answer waits for
// the last.
#include "control/codec.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

// By then the rest is done at once, so that no entry can find a take of it due.
constexpr Nanos kTimeForSteps = kMetAtOnce / 2;

bool changes_locks_of(const pb::Entry& entry, const SalvoResult& lock) {
  const pb::Result& result = entry.salvo().result();
  if (result.verb() != static_cast<std::uint32_t>(Verb::lock) &&
      result.verb() != static_cast<std::uint32_t>(Verb::unlock))
    return false;
  std::set<DestinationId> named;
  for (const RouteResult& route : decode(result).routes) named.insert(route.destination);
  return std::ranges::any_of(lock.routes, [&](const RouteResult& route) {
    return route.destination != kNoDestination && named.contains(route.destination);
  });
}

}  // namespace

Changed State::step_lock(SalvoKey key, std::size_t most_routes) {
  const auto lock = unfinished_locks_.find(key);
  LockStep step = takes().stop_more_for(lock->second, history_.edit(key)->result, most_routes);
  lock_stepped_at_ = revision_;
  if (step.is_last) unfinished_locks_.erase(lock);
  return std::move(step.changed);
}

Changed State::apply_lock_step(std::size_t most_routes) {
  return unfinished_locks_.empty() ? Changed() : step_lock(unfinished_locks_.begin()->first, most_routes);
}

Changed State::finish_locks_before(const pb::Entry& entry) {
  std::vector<SalvoKey> due;
  for (const auto& [key, lock] : unfinished_locks_) {
    // Another file renumbers destinations, and may remove a locked one with the takes that are yet to be met.
    if (entry.has_catalog() ||
        decode_time(entry.made()) > decode_time(lock.entry().binds_from()) + kTimeForSteps ||
        changes_locks_of(entry, history_.record(key)->result))
      due.push_back(key);
  }
  Changed changed;
  for (const SalvoKey key : due) std::ranges::copy(step_lock(key, 0), std::back_inserter(changed));
  return changed;
}

}  // namespace fabric::registry
