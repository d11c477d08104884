// Starting a new epoch from what one replica holds. Its leader then adopts each node: see adoption.h.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/lost_salvos.h"
#include "registry/state/restored.h"

namespace fabric::as_run {
class Recorder;
}

namespace fabric::registry {

// As it would be once the nodes that it hears are adopted. The clock must be locked, as for `start_epoch`.
// Only a preview may leave out the entries that are still being stored, which that keeps.
Salvaged held_routes(Context& context, const Restored* restored, bool preview);

// With `restored`, every take that waits is cancelled, and one salvo puts its routes on.
log::Epoch start_epoch(Context& context, as_run::Recorder& recorder, const Restored* restored,
                       log::Beginning beginning);

// By the word of every node. That replica can then confirm no take, even if it still runs.
bool no_node_hears(const Context& context, ProcessId replica);

}  // namespace fabric::registry
