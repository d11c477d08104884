// The SDP that a receiver needs to play a destination.
#pragma once

#include <span>

#include "plant/plant.h"

namespace fabric {

// Describes those of `levels` that have an output. Empty if none has.
std::string output_sdp(const Plant& plant, DestinationId destination, std::span<const Level> levels);

}  // namespace fabric
