// Takes that cannot cut because their nodes are still on an earlier edition of the plant.
#include <spdlog/spdlog.h>

#include "control/timing.h"
#include "registry/core/reconciler.h"
#include "registry/state/miss_cause.h"

namespace fabric::registry {

void Reconciler::fail_takes_set_aside() {
  std::map<SalvoKey, pb::Entry> entries;
  for (const auto& [node, said] : context_.evidence.takes().troubled()) {
    const std::optional<LatestReport::Lag>& lag = context_.evidence.of(node).lag;
    if (!lag || !is_current(node) || context_.steady() - lag->since <= timing::kTimeToTakeUp) continue;
    for (const auto& [destination, known] : said->set_aside) {
      for (const SalvoKey key : takes_in_the_way(destination, known, *lag)) {
        if (amending_.contains(key)) continue;
        entries[key].mutable_amend()->add_failed(destination);
        spdlog::warn("the take to \"{}\" failed: {}", context_.plant.destinations[destination].name,
                     kNodeIsBehind);
      }
    }
  }
  for (auto& [key, entry] : entries) {
    entry.mutable_amend()->set_key(key);
    entry.mutable_amend()->set_node_behind(true);
    propose_amend(entry);
  }
}

// The node may yet catch up, so none fails until a take that it has not taken in is overdue. That one is
// spared if the node could play it once the others have gone.
std::vector<SalvoKey> Reconciler::takes_in_the_way(DestinationId destination, Revision known,
                                                   const LatestReport::Lag& lag) const {
  const Destination& spec = context_.plant.destinations[destination];
  const Timeline& timeline = context_.state.timeline(destination);
  const auto lacks = [&](const Flows& flows) { return lag.lacks(destination, {flows.data(), flows.size()}); };
  std::vector<SalvoKey> overdue;
  std::vector<SalvoKey> unknown;
  for (const Take& take : timeline.takes) {
    if (take.named_by > known && due_at(spec, take.frame) + timing::kStarvation < context_.time())
      overdue.push_back(take.key);
    if (lacks(take.flows)) unknown.push_back(take.key);
  }
  return overdue.empty() || lacks(timeline.base) ? overdue : unknown;
}

}  // namespace fabric::registry
