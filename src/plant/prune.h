// A router or node needs other nodes' destinations only while it starts, and they are most of a plant's
// memory.
#pragma once

#include "plant/plant.h"

namespace fabric {

// Leaves those destinations with only their node, rate and link offset.
inline void forget_other_destinations(Plant& plant, ProcessId self) {
  for (Destination& destination : plant.destinations) {
    if (destination.node == self) continue;
    plant.destination_ids.erase(destination.name);
    destination = {
        .node = destination.node, .rate = destination.rate, .link_offset = destination.link_offset};
  }
}

}  // namespace fabric
