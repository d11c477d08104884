// A small copy of a destination's latest frame, read from the output ring as any other reader would.
#pragma once

#include <string>

#include "base/io/bytes.h"
#include "plant/plant.h"

namespace fabric::console {

// One record: the sizes of its two parts as big-endian 32-bit words, a JSON description, and a picture of at
// most 320 by 180 as 8-bit Cb Y Cr Y. Empty if there is no frame yet, or the node overwrote it meanwhile.
// A node decodes nothing. With `coded`, an H.264 picture comes as it is, for the browser to decode.
std::string glimpse(const Plant& plant, DestinationId destination, Bytes ring, bool coded);

}  // namespace fabric::console
