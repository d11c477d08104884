// Starting a new epoch from what one replica holds and what the nodes play.
#pragma once

#include "registry/planning/context.h"
#include "registry/state/restored.h"

namespace fabric::registry {

// Whether any node holds routes that this registry has lost, and so takes none from it.
bool nodes_are_estranged(const Context& context);

// The clock must be locked, as for `start_epoch`.
Salvaged held_routes(Context& context, const Restored* restored);

// With `restored`, its routes replace every timeline, and scheduled takes are cancelled.
void start_epoch(Context& context, const Restored* restored);

}  // namespace fabric::registry
