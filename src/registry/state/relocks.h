// Locks and unlocks at a node that has yet to be adopted. Each meets the node's own lock and takes at the
// adoption, as it would have when it was made.
#pragma once

#include "control/timeline.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

// The lock that stops a lost take there of a salvo that was `asked` for then, though it may have been lifted.
const pb::Lock* first_lock_after(const pb::Unadopted& node, DestinationId destination, PlantTime asked);

}  // namespace fabric::registry
