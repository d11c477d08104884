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

void NodeWatch::record(const std::string& node, bool gone) {
  if (!under_way_.insert(node).second) return;
  stored::Change change;
  change.mutable_absence()->set_node(node);
  change.mutable_absence()->set_gone(gone);
  outbox_.submit(std::move(change), [this, node](const Verdict&) { under_way_.erase(node); });
}

}  // namespace fabric::nmos
