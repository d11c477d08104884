// Tells an output that keeps losing frames from one that has had a single outage. A report shows only the
// latest frame, which for such an output is mostly a good one.
#pragma once

#include <unordered_map>
#include <vector>

#include "control/observation.h"

namespace fabric {

namespace pb {
class HandOverState;
}

constexpr bool is_lack_of_media(Mark mark) { return mark == Mark::missing || mark == Mark::incomplete; }

class LostFrames {
 public:
  // The frames from `first` up to `end`. Mark::none stands for frames that were skipped.
  void note(DestinationId destination, FrameNumber first, FrameNumber end, Mark mark, std::uint8_t level);
  void note_late(DestinationId destination, FrameNumber frame);  // but otherwise whole

  // As of the frame that the destination output last. Empty unless it keeps losing frames, as it will
  // if its node is swamped.
  Losses review(DestinationId destination, Rate rate, FrameNumber latest, bool swamped = false);

  // Whether it has lost a frame for want of media, and has not yet recovered. Call it after `review`.
  bool lacks_media(DestinationId destination, Rate rate, FrameNumber latest) const;
  void forget_lack(DestinationId destination);

  void write_hand_over(pb::HandOverState& out) const;
  void inherit(const pb::HandOverState& old);

 private:
  struct LostSpan {
    FrameNumber first;
    FrameNumber end;
    std::int64_t late = 0;  // frames
  };
  struct Record {
    std::vector<LostSpan> runs;
    Mark mark = Mark::none;  // of the latest
    std::uint8_t level = 0;
    FrameNumber lacked_until;
    bool parted = false;  // the latest run has lost frames, and whole ones after them
  };

  std::unordered_map<DestinationId, Record> records_;
};

}  // namespace fabric
