// What a replica sends to nodes: hints, and the timelines that committed entries have changed.
#pragma once

#include "registry/planner.h"

namespace fabric::registry {

class Courier {
 public:
  explicit Courier(Context& context);

  void hint(const SalvoRequest& request, const Plan& plan);

  // For the entry just applied. With `reach_by`, it names a frame, and must be at every node by then.
  void push(const std::vector<DestinationId>& changed, std::optional<PlantTime> reach_by);

  // Sends a node what its report shows that it lacks.
  void catch_up(ProcessId node, const pb::Report& report);

  void probe(ProcessId node);

  // After entries were applied that this replica could not push.
  void resume();

 private:
  void send(ProcessId node, Revision since, std::span<const DestinationId> destinations);
  const Settings::OfNode& settings_of(ProcessId node) const;
  bool is_late(DestinationId destination, const Take& take) const;

  Context& context_;
  std::vector<Revision> revisions_;  // by node: of the last entry that changed one of its timelines

  // The entries whose frames this replica learned too late to vouch for.
  std::map<Revision, PlantTime> late_;  // and when each can be forgotten
  Revision unseen_through_ = 0;
  PlantTime unseen_safe_from_;
};

}  // namespace fabric::registry
