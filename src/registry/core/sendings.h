// Whether a request that this replica has not seen could still be on its way from another process.
#pragma once

#include "registry/planning/publisher.h"

namespace fabric::registry {

class Sendings {
 public:
  Sendings(Context& context, Publisher& publisher) : context_(context), publisher_(publisher) {}

  // Whether every request that reached another process before `time` has been answered, or has expired.
  // If not, ask again: replicas are asked to say.
  bool have_ended(SteadyTime time);

  // The age of the oldest request that a node may hold, and could pass on by this replica's lease.
  Nanos open_at_nodes() const;

 private:
  bool may_hold(ProcessId process, SteadyTime time) const;

  Context& context_;
  Publisher& publisher_;
  SteadyTime next_probe_;
};

}  // namespace fabric::registry
