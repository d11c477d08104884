// Intra-only H.264 over RTP (RFC 6184, packetization modes 0 and 1).
//
//   frame:    one access unit in the byte stream format: 00 00 00 01 | NAL unit | 00 00 00 01 | ...
//   NAL unit: zero 1, importance 2, type 5 | its bytes, with 03 after any 00 00 that could begin a start code
//   payload:  one NAL unit
//        or   type 24 | size 16 | NAL unit | size 16 | ...                    (STAP-A)
//        or   type 28 | first 1, last 1, zero 1, the unit's type 5 | a part   (FU-A)
//
// A frame can be cut to if it is an IDR picture that carries the parameter sets that it names.
#pragma once

#include "base/wire/codec.h"

namespace fabric::wire::h264 {

inline constexpr std::array<std::uint8_t, 4> kStartCode{0, 0, 0, 1};

extern const CodecOperations kOperations;

struct PictureSize {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
};

// After cropping. Nothing unless the NAL unit is a sound sequence parameter set.
std::optional<PictureSize> picture_size(Bytes unit);

}  // namespace fabric::wire::h264
