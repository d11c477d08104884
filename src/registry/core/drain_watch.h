// What a replica has proved since the last drain. A failed disk shows only at its next write, and a cut only
// once an answer is overdue, so a drained replica is needed until the others have stored and talked afresh.
#pragma once

#include "control/timing.h"
#include "registry/planning/context.h"

namespace fabric::registry {

std::vector<ProcessId> silent_nodes(const Context& context, Nanos age = timing::kEvidenceAge);

class DrainWatch {
 public:
  // Returns the replicas to ask for a report now, since they would send the next only in a second.
  std::vector<ProcessId> poll(const Context& context);

  // Both as in Testimony.
  std::optional<Revision> stored(const Context& context) const;
  const std::vector<ProcessId>& unheard() const { return unheard_; }

 private:
  void begin(const Context& context);

  std::shared_ptr<const Drains> drains_;
  log::Index applied_ = 0;  // no earlier than their entry
  SteadyTime since_;
  SteadyTime next_look_;
  Revision stored_ = 0;
  std::vector<ProcessId> unheard_;
};

}  // namespace fabric::registry
