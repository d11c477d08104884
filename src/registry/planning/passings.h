// The routes of armed salvos that later takes have gone ahead of. Such a route ends as `replaced`, so that
// the later take is not undone. Each passing is in the later take's entry, so a new leader knows of it too.
// It matters only while the armed request lives, so no snapshot has it.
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

  // Not by a take that has since been stopped, or has failed.
  bool has(const State& state, SalvoKey key, DestinationId destination) const {
    const auto is_stopped = [&](const RouteResult& route) {
      return route.destination == destination &&
             (is_called_off(route.state) || route.state == TakeState::failed);
    };
    const auto [first, end] = passed_.equal_range({key, destination});
    return std::any_of(first, end, [&](const auto& each) {
      const auto by = state.history().record(each.second.by);
      return !by || std::ranges::none_of(by->result.routes, is_stopped);
    });
  }

  bool empty() const { return passed_.empty(); }

 private:
  struct Passing {
    SalvoKey by = 0;
    SteadyTime at;
  };

  std::multimap<std::pair<SalvoKey, DestinationId>, Passing> passed_;
};

}  // namespace fabric::registry
