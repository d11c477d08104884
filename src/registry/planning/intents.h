// Turns what a request is for into the routes and frame that the planner checks.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/under_way.h"

namespace fabric::registry {

// For an undo, the routes that put its salvo's destinations back. For a saved salvo that has been edited
// since its routes were read, a refusal. Then its caller's limits are applied.
std::shared_ptr<const SalvoRequest> resolve(const Context& context, const UnderWay& under_way,
                                            std::shared_ptr<const SalvoRequest> request);

// Whether it would be refused for having been read by an older plant or saved salvo than this replica has. It
// must then be read again, and nothing may be recorded of it.
bool is_stale(const Context& context, const SalvoRequest& request);

}  // namespace fabric::registry
