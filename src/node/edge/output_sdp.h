// The SDP that a receiver needs to play a destination.
#pragma once

#include <span>

#include "plant/sdp.h"

namespace fabric {

// A stream that a node sends, whose first packet is due `delay` after its timestamp.
SdpStream sdp_stream(const Format& format, const EdgeAddress& to, const std::string& mid, Nanos delay);

// Describes those of `levels` that have an output. Empty if none has.
std::string output_sdp(const Plant& plant, DestinationId destination, std::span<const Level> levels,
                       const SpareColours& spares = {});

}  // namespace fabric
