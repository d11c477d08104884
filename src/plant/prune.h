// Cuts a plant down to what one router or node needs of it.
#pragma once

#include "plant/plant.h"

namespace fabric {

// Other nodes' destinations keep only their node, rate, link offset and whether they have several levels.
// Those that so become the same are kept once. References to destinations do not survive.
void prune(Plant& plant, ProcessId self, std::uint64_t first_catalog);

// Where all destinations send plain RTP, pruned or not.
std::vector<EdgeAddress> outputs_of(const Plant& plant);

}  // namespace fabric
