// The routes of armed salvos that later takes have gone ahead of. Once the later take has cut, such a route
// ends as `replaced`, so that it does not undo that. Each passing is in the later take's entry, so a new
// leader knows of it too. It matters only while the armed request lives, so no snapshot has it.
#pragma once

#include <map>

#include "control/timing.h"
#include "registry/state/state.h"

namespace fabric::registry {

class Passings {
 public:
  // Both when the leader proposes the entry, and when a replica applies it.
  void note(SteadyTime now, SalvoKey by, const pb::SalvoEntry& entry) {
    if (passed_.empty() && entry.passed().empty()) return;
    std::erase_if(passed_, [&](const auto& each) { return now - each.second.at > timing::kRequestLife; });
    for (const pb::TakeReport& each : entry.passed())
      passed_.emplace(std::pair(each.key(), each.destination()), Passing{by, now});
  }

  // On losing the lead: what it proposed may never be stored.
  void forget_unstored(const State& state) {
    std::erase_if(passed_, [&](const auto& each) { return !state.history().knows(each.second.by); });
  }

  // By a take that has played, and so can no longer be stopped.
  bool has(const State& state, SalvoKey key, DestinationId destination) const {
    const auto [first, end] = passed_.equal_range({key, destination});
    return std::any_of(first, end,
                       [&](const auto& each) { return is_over(fate(state, each.second.by, destination)); });
  }

  // Since when only takes that may yet be stopped, or fail, have passed it. It would then be needed after
  // all.
  std::optional<SteadyTime> in_doubt_since(const State& state, SalvoKey key,
                                           DestinationId destination) const {
    if (has(state, key, destination)) return std::nullopt;
    for (auto [each, end] = passed_.equal_range({key, destination}); each != end; ++each) {
      if (is_pending(fate(state, each->second.by, destination))) return each->second.at;
    }
    return std::nullopt;
  }

  bool empty() const { return passed_.empty(); }

 private:
  struct Passing {
    SalvoKey by = 0;
    SteadyTime at;
  };

  // A take with no record is on its way to the log, or else so much has come since that it is long over.
  static TakeState fate(const State& state, SalvoKey key, DestinationId destination) {
    const auto record = state.history().record(key);
    if (!record) return state.history().knows(key) ? TakeState::unknown : TakeState::accepted;
    const auto route = std::ranges::find_if(record->result.routes, [&](const RouteResult& each) {
      return each.destination == destination && each.state != TakeState::rejected;
    });
    return route == record->result.routes.end() ? TakeState::unknown : route->state;
  }

  std::multimap<std::pair<SalvoKey, DestinationId>, Passing> passed_;
};

}  // namespace fabric::registry
