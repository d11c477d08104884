// Cuts a plant down to what one router or node needs of it.
#pragma once

#include "plant/plant.h"

namespace fabric {

// Other nodes' destinations keep only their node, rate, link offset and whether they have several levels.
// Destinations that so become the same, and flows that are, are kept once. References to rows of these two
// tables do not survive.
void prune(Plant& plant, ProcessId self, std::uint64_t first_catalog);

// The part of that which loses nothing, and so can make room before the rest is worked out.
void share_flows(Plant& plant);

// Where all destinations send plain RTP, pruned or not.
std::vector<EdgeAddress> outputs_of(const Plant& plant);

}  // namespace fabric
