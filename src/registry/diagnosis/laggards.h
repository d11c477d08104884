// What a drain or a change would do to routes that pass a laggard: a router or node that runs an earlier
// edition, or that the registry does not hear.
//
// Media needs no registry, so such a process plays on while its links are up. But it picks each flow's next
// hop among the links that its own edition has, and carries only the flows that this has.
#pragma once

#include "registry/diagnosis/remainder.h"

namespace fabric::diagnosis {

// As Remainder::admit. It objects only to a route that plays now, and would not in `next` without `stopped`.
// It needs both plants. `links_up` is by link of the plant that `status` is of.
Admit admit_by_laggards(const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                        const Plant& next, std::optional<ProcessId> stopped);

bool has_laggards(const StatusSnapshot& status);

// The objection of `first`, or if that admits the route, of `second`.
Admit admit_by_both(Admit first, Admit second);

}  // namespace fabric::diagnosis
