// Objections to a drain or a change, for the sake of what may be on air though the log does not route it.
#pragma once

#include "registry/evidence/status.h"
#include "registry/state/removals.h"

namespace fabric::diagnosis {

// A node that awaits adoption may play any source that fits it. So each must keep its way there.
std::string drain_touches_unadopted(const StatusSnapshot& status, ProcessId process);
std::string change_touches_unadopted(const StatusSnapshot& status, const Plant& next, bool force);

// What `next` removes, and a withdrawn take may have put on air. `force` is as for removals_in_use.
std::string stray_removed(const registry::PossibleRoutes& possible, const Plant& next, bool force);
registry::InUse strays_removed(const StatusSnapshot& status, const Plant& next, bool force);

}  // namespace fabric::diagnosis
