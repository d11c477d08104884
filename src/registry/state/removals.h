// Whether what a later edition removes is in use.
#pragma once

#include "registry/state/state.h"

namespace fabric::registry {

struct InUse {
  std::string cause;      // empty if nothing is
  bool settling = false;  // only by takes away from it, which have yet to be seen cutting
};

// With `force`, destinations go even while they are routed, as those of a node that is gone for good must.
InUse removals_in_use(const pb::Catalog& before, const pb::Catalog& after, const Timelines& timelines,
                      bool force);

}  // namespace fabric::registry
