#include "registry/core/drain_watch.h"

#include "control/timing.h"

namespace fabric::registry {

std::vector<ProcessId> silent_nodes(const Context& context, Nanos age) {
  std::vector<ProcessId> nodes = present(context.plant.processes);
  std::erase_if(nodes, [&](ProcessId id) {
    return context.plant.processes[id].role != Role::node || context.evidence.age(id) <= age;
  });
  return nodes;
}

void DrainWatch::begin(const Context& context) {
  drains_ = context.state.drains();
  applied_ = context.log->applied();
  since_ = next_look_ = context.steady();
  unheard_.clear();
  if (std::ranges::none_of(context.plant.replicas, [&](ProcessId id) { return context.is_drained(id); }))
    return;
  for (const ProcessId id : present(context.plant.processes)) {
    if (id != context.self && context.plant.processes[id].role != Role::router) unheard_.push_back(id);
  }
}

std::vector<ProcessId> DrainWatch::poll(const Context& context) {
  if (drains_ != context.state.drains()) begin(context);
  if (context.log->synced() >= applied_) stored_ = drains_->revision;
  if (unheard_.empty() || context.steady() < next_look_) return {};
  next_look_ = context.steady() + timing::kSettlePeriod;
  std::erase_if(unheard_, [&](ProcessId id) { return context.evidence.of(id).proved >= since_; });
  std::vector<ProcessId> replicas;
  if (context.steady() < since_ + timing::kHeartbeatPeriod)
    std::ranges::set_intersection(unheard_, context.plant.replicas, std::back_inserter(replicas));
  return replicas;
}

std::optional<Revision> DrainWatch::stored(const Context& context) const {
  return context.log->serving() && context.log->keeps_up() ? std::optional(stored_) : std::nullopt;
}

}  // namespace fabric::registry
