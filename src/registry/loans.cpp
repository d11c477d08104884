#include "registry/loans.h"

namespace fabric::registry {

std::set<FlowId> lent_spares(const Plant& plant, const State& state) {
  std::set<FlowId> lent;
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const auto note = [&](const Flows& flows) {
      for (const FlowId flow : flows) {
        if (is_loan(plant, id, flow)) lent.insert(flow);
      }
    };
    note(state.timeline(id).base);
    for (const Take& take : state.timeline(id).takes) note(take.flows);
  }
  return lent;
}

void Loans::tell(const Context& context, ProcessId node, pb::Grant& grant) {
  for (const FlowId flow : context.plant.processes[node].flows) {
    if (!context.plant.flows[flow].spare || !context.same_plant()) continue;
    const std::pair now(context.era(), context.state.revision());
    if (std::exchange(as_of_, now) != now) lent_ = lent_spares(context.plant, context.state);
    if (lent_.contains(flow)) grant.add_lent(flow);
  }
}

}  // namespace fabric::registry
