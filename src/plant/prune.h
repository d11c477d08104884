// A router or node needs other nodes' destinations only while it starts, and they are most of a plant's
// memory.
#pragma once

#include <utility>

#include "plant/plant.h"

namespace fabric {

// Leaves those destinations with only their node, rate and link offset.
inline void forget_other_destinations(Plant& plant, ProcessId self) {
  for (Destination& destination : plant.destinations) {
    if (destination.node == self || destination.removed) continue;
    plant.destination_ids.erase(destination.name);
    // Moved out first, since a string that is assigned to keeps its memory.
    const Destination whole = std::exchange(destination, {});
    destination = {.node = whole.node, .rate = whole.rate, .link_offset = whole.link_offset};
  }
}

}  // namespace fabric
