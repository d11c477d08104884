// One copy of a frame of sound for the many outputs that play it.
#pragma once

#include <array>

#include "base/io/io.h"
#include "base/media/output.h"

namespace fabric::edge {

// A level's bytes, which last as an OutputFrame's do, or for as long as the hold.
struct Content {
  Bytes bytes;
  BufferHold hold;
};

// Each output's own slot of the ring has left the cache by the time it is sent, and one that all read has
// not. They cannot read the first one's slot, since its destination may catch up on a stall before theirs do.
class SharedSound {
 public:
  Content of(FrameNumber frame, const OutputLevel& level) {
    if (level.mark != Mark::none || level.mapped) return {level.bytes};
    Recent& recent = recent_[level.flow % recent_.size()];
    if (recent.flow != level.flow || recent.frame != frame) recent = {level.flow, frame};
    if (++recent.outputs <= kFewOutputs) return {level.bytes};
    if (!recent.copy) recent.copy = std::make_shared<Copy>(level.bytes.begin(), level.bytes.end());
    return {*recent.copy, recent.copy};
  }

 private:
  using Copy = std::vector<std::uint8_t>;
  struct Recent {
    FlowId flow = kNoFlow;
    FrameNumber frame;
    std::size_t outputs = 0;
    std::shared_ptr<const Copy> copy;
  };

  static constexpr std::size_t kFewOutputs = 4;  // not worth a copy

  std::array<Recent, 16> recent_;
};

}  // namespace fabric::edge
