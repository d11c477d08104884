// Time-of-day labels for frames, and the RFC 8331 payload that carries them.
#pragma once

#include <optional>

#include "base/io/bytes.h"
#include "plant/time_zone.h"

namespace fabric {

struct Timecode {
  Timecode(TimeOfDay time, Rate rate);

  // For the test signal: counted from the epoch at the nearest whole rate, with no dropped frames.
  Timecode(FrameNumber frame, Rate rate);

  std::uint32_t frames_per_second;
  std::uint32_t frames;
  std::uint32_t seconds;
  std::uint32_t minutes;
  std::uint32_t hours;
};

// Writes an ST 12-2 timecode packet, then `extra` as a user packet of eight words. Returns the payload's
// size, 40 or 60 bytes, or 0 if `out` is too small.
std::size_t write_timecode(const Timecode& timecode, std::uint32_t user_bits,
                           std::optional<std::uint64_t> extra, MutableBytes out);

}  // namespace fabric
