#include "registry/core/set_aside_takes.h"

#include <spdlog/spdlog.h>

#include "control/timing.h"
#include "registry/state/miss_cause.h"

namespace fabric::registry {

namespace {

// The node may yet catch up, so none fails until a take that it has not taken in is overdue. That one is
// spared if the node could play it once the others have gone. Nor can they wait if it is about to cut a take
// whose withdrawal is on the same timeline.
std::vector<SalvoKey> takes_in_the_way(const Context& context, DestinationId destination, Revision known,
                                       const LatestReport::Lag& lag) {
  const Destination& spec = context.plant.destinations[destination];
  const Timeline& timeline = context.state.timeline(destination);
  const auto lacks = [&](const Flows& flows) { return lag.lacks(destination, {flows.data(), flows.size()}); };
  std::vector<SalvoKey> overdue;
  std::vector<SalvoKey> unknown;
  for (const Take& take : timeline.takes) {
    if (take.named_by > known && due_at(spec, take.frame) + timing::kStarvation < context.time())
      overdue.push_back(take.key);
    if (lacks(take.flows)) unknown.push_back(take.key);
  }
  const bool would_cut = std::ranges::any_of(timeline.withdrawn, [&](const Withdrawal& each) {
    if (each.entry <= known || each.due >= context.time() + timing::kTimeToTakeUp) return false;
    const auto salvo = context.state.history().record(each.key);
    return !salvo || salvo->entry <= known;  // or the node never had it
  });
  return (overdue.empty() && !would_cut) || lacks(timeline.base) ? overdue : unknown;
}

}  // namespace

void fail_takes_set_aside(const Context& context, const NodeReports& reports, Amendments& amendments) {
  std::map<SalvoKey, pb::Entry> entries;
  for (const auto& [node, said] : context.evidence.takes().troubled()) {
    const std::optional<LatestReport::Lag>& lag = context.evidence.of(node).lag;
    if (!lag || !reports.is_current(node) || context.steady() - lag->since <= timing::kTimeToTakeUp) continue;
    for (const auto& [destination, known] : said->set_aside) {
      for (const SalvoKey key : takes_in_the_way(context, destination, known, *lag)) {
        if (amendments.has(key)) continue;
        entries[key].mutable_amend()->add_failed(destination);
        spdlog::warn("the take to \"{}\" failed: {}", context.plant.destinations[destination].name,
                     kNodeIsBehind);
      }
    }
  }
  for (auto& [key, entry] : entries) {
    entry.mutable_amend()->set_key(key);
    entry.mutable_amend()->set_node_behind(true);
    amendments.propose(entry);
  }
}

}  // namespace fabric::registry
