#include "registry/evidence/absences.h"

#include "control/timing.h"
#include "plant/paths.h"

namespace fabric::registry {

void Absences::hear(ProcessId from, const pb::Report& report) {
  unlinked_since_.erase(from);
  auto& flows = reported_[from];
  flows.clear();
  for (int at = 0; at < std::min(report.absent_flows_size(), report.absent_for_size()); ++at)
    flows.emplace_back(report.absent_flows(at), report.absent_for(at) * timing::kReportPeriod);
}

// Silence is no proof, since a node that is cut off from the replicas sends on. Its neighbours must be heard
// to have lost it.
bool Absences::is_unlinked(ProcessId node) const {
  const auto is_lost = [&](const Port& port) {
    return !paths_.link_up(port.link) && evidence_.age(port.peer) <= timing::kEvidenceAge;
  };
  return evidence_.silent_for(node, timing::kContact) &&
         std::ranges::all_of(plant_.processes[node].ports, is_lost);
}

void Absences::poll() {
  const SteadyTime now = evidence_.clock().now();
  if (now - polled_ < timing::kReportPeriod) return;
  // A node may have come and gone while this replica was stalled.
  if (now - std::exchange(polled_, now) > timing::kContact) unlinked_since_.clear();
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    if (!plant_.processes[id].flows.empty() && is_unlinked(id)) {
      unlinked_since_.try_emplace(id, now);
    } else {
      unlinked_since_.erase(id);
    }
  }
}

Nanos Absences::absent_for(FlowId flow) const {
  const ProcessId node = plant_.flows[flow].node;
  if (const auto since = unlinked_since_.find(node); since != unlinked_since_.end())
    return polled_ - since->second;
  const auto said = reported_.find(node);
  if (said == reported_.end() || evidence_.age(node) > timing::kContact) return 0ns;
  const auto found = std::ranges::find(said->second, flow, &std::pair<FlowId, Nanos>::first);
  return found != said->second.end() ? found->second : 0ns;
}

void Absences::answer(const pb::Report& report, pb::Grant& grant) const {
  for (const FlowId flow : report.awaited_flows()) {
    if (const Nanos time = flow < plant_.flows.size() ? absent_for(flow) : 0ns; time > 0ns)
      (*grant.mutable_absent_for())[flow] = time.count();
  }
}

}  // namespace fabric::registry
