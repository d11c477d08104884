// JPEG XS over RTP (RFC 9134, ST 2110-22).
//
//   frame:      one picture segment, or one for each field
//   segment:    boxes | codestream
//   box:        length 32, with these 8 bytes | four letters | content
//   codestream: FF10 | FF50 capabilities | FF12 picture header | FF13 components | ... | FF11
//   payload:    in order 1, by slices 1, last of its unit 1, field 2, frame 5, slice 11, packet 11 | a part
//
// It takes both packetization modes, in any order of sending, and sends codestream mode.
#pragma once

#include "base/wire/codec.h"

namespace fabric::wire::jpeg_xs {

inline constexpr std::uint16_t kStart = 0xFF10;
inline constexpr std::uint16_t kEnd = 0xFF11;
inline constexpr std::uint16_t kPictureHeader = 0xFF12;
inline constexpr std::uint16_t kComponents = 0xFF13;
inline constexpr std::uint16_t kCapabilities = 0xFF50;

extern const CodecOperations kOperations;

// The two that RFC 9134 requires, for BT.709. `profile_and_level` is as the picture header has them.
std::array<std::uint8_t, 60> boxes_for(const Format& format, std::uint32_t profile_and_level);

}  // namespace fabric::wire::jpeg_xs
