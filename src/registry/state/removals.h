// Whether what a later edition removes is in use.
#pragma once

#include "registry/state/state.h"

namespace fabric::registry {

struct InUse {
  std::string cause;      // empty if nothing is
  bool settling = false;  // only by takes that will be decided in a moment
};

// With `force`, destinations go even while they are routed, as those of a node that is gone for good must.
InUse removals_in_use(const Catalog& before, const Catalog::Next& next, const Timelines& timelines,
                      bool force);

// A destination that is replaced goes on with what it plays at `now`. That is not known while a scheduled
// take is too near to cancel, being due by `gone_by`, or a stopped one may yet cut.
InUse replaced_in_doubt(const Catalog& before, const Catalog& after, const Timelines& timelines,
                        PlantTime now, PlantTime gone_by);

// Even by force, no destination goes while an all-or-nothing salvo waits to cut it with one that stays.
InUse cue_would_split(const Catalog& before, const Catalog& after, const History::Records& records,
                      PlantTime now);

}  // namespace fabric::registry
