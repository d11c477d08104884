// The one test before anything is judged by a replica's routes, or copied from them.
#pragma once

#include "base/io/web.h"
#include "registry/evidence/status.h"

namespace fabric::api {

// The refusal, unless they are known. Of the nodes that are away since a forced recovery, only the `needed`
// count, so that one dead node does not stop all upkeep.
std::optional<web::Response> unless_known(const StatusSnapshot& status,
                                          std::span<const ProcessId> needed = {});

}  // namespace fabric::api
