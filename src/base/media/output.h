// One finished frame of one destination.
#pragma once

#include "base/io/bytes.h"
#include "base/io/channels.h"
#include "base/media/mark.h"
#include "base/time/rate.h"

namespace fabric {

// A frame's bytes stay where they are until its destination begins the frame this many later.
inline constexpr std::uint32_t kOutputFramesKept = 8;

struct OutputLevel {
  FlowId flow = kNoFlow;
  Mark mark = Mark::none;
  Bytes bytes;  // pixel groups, samples or an RFC 8331 payload; black, silent or empty when marked
  std::optional<ChannelRange> channels = {};  // that its route names
  bool mapped = false;  // the bytes are not the flow's own, so another output of it may have others
};

struct OutputFrame {
  DestinationId destination = 0;
  FrameNumber frame;
  PlantTime due;  // it may be handed over before this
  Alignment alignment = Alignment::none;
  std::span<const OutputLevel> levels;
  Nanos within{0};  // the most by which the levels can be apart, if they are `bounded`
  std::uint8_t fallback =
      0;  // which of its fallbacks the levels are of, from 1; or else they are its route's
};

}  // namespace fabric
