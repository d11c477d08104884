// The alarm for a link that is asked to carry more than its capacity.
#pragma once

#include "registry/evidence/status.h"
#include "registry/planning/context.h"

namespace fabric::registry {

// Admission answers only for the failures that have happened. Flows that leave a dead router, or return to
// one, take their new paths whether or not those have room, since no repair of a path waits for the registry.
class OverbookingWatch {
 public:
  void poll(Context& context);
  const std::shared_ptr<const OverbookedLinks>& links() const { return links_; }

 private:
  std::shared_ptr<const OverbookedLinks> links_ = std::make_shared<OverbookedLinks>();
  std::set<FlowTrees::Way> found_;   // by the last survey
  std::set<FlowTrees::Way> raised_;  // and the one before
  SteadyTime next_survey_;
};

}  // namespace fabric::registry
