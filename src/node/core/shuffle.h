// Moves channels from one frame of sound to another.
#pragma once

#include "base/io/bytes.h"
#include "base/io/channels.h"
#include "base/io/format.h"

namespace fabric {

// Fills every channel of `out` from those of `in`, and returns the bytes written. L16 gains a zero byte, and
// L24 loses its lowest: with no dither, so that L16 comes back from L24 bit for bit.
std::size_t pick_channels(Bytes in, const Format& from, ChannelRange channels, MutableBytes out,
                          const Format& to);

// Lays all of `in`, which has the same depth, over those channels of `out`.
void insert_channels(Bytes in, ChannelRange channels, MutableBytes out, const Format& to);

}  // namespace fabric
