#include "web/nmos_registry/node_watch.h"

#include "control/timing.h"

namespace fabric::nmos {

// Status calls a process stale after the same silence. That leaves room for a new leader to listen for as
// long again within the 12 s after which IS-04 collects a node.
void NodeWatch::poll() {
  if (!context_.in_service()) return;
  for (const ProcessId id : present(context_.plant.processes)) {
    const Process& process = context_.plant.processes[id];
    if (process.role != Role::node) continue;
    const stored::Absence* absence = find_absence(ledger_.head(), process.name);
    if (absence != nullptr && absence->gone()) {
      if (context_.evidence.age(id) <= timing::kContact) record(process.name, false);
    } else if (context_.evidence.silent_for(id, timing::kProcessAge)) {
      record(process.name, true);
    }
  }
}

void NodeWatch::watch_leader() {
  const SteadyTime now = context_.steady();
  const bool stalled = now - std::exchange(watched_, now) > timing::kQuorumAge;
  const std::optional<std::size_t> leader = context_.log->leader();
  if (std::exchange(leader_, leader) != leader || stalled ||
      !context_.log->has_quorum(context_.now, timing::kQuorumAge))
    unsettled_ = now;
}

// Under a lasting leader, a node that only this replica cannot hear is alive.
bool NodeWatch::is_behind() const {
  constexpr Nanos kOverdue = 5 * timing::kProcessAge / 2;
  const SteadyTime now = context_.steady();
  if (now - unsettled_ > kOverdue || now - started_ < kOverdue) return false;
  return std::ranges::any_of(present(context_.plant.processes), [&](ProcessId id) {
    const Process& process = context_.plant.processes[id];
    if (process.role != Role::node || context_.evidence.age(id) < kOverdue) return false;
    const stored::Absence* absence = find_absence(ledger_.head(), process.name);
    return absence == nullptr || !absence->gone();
  });
}

void NodeWatch::record(const std::string& node, bool gone) {
  if (!under_way_.insert(node).second) return;
  stored::Change change;
  change.mutable_absence()->set_node(node);
  change.mutable_absence()->set_gone(gone);
  outbox_.submit(std::move(change), [this, node](const Verdict&) { under_way_.erase(node); });
}

}  // namespace fabric::nmos
