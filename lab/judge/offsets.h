// Holds the due times that frames stated to the changes of link offset, once all changes and faults are
// known.
#pragma once

#include <set>

#include "lab/judge/fault_log.h"
#include "lab/judge/tape.h"

namespace fabric::lab {

// The frames that a destination output on an old link offset, while faults kept the change from its node.
// The manual has it keep that offset, and jump to the new one when it hears.
class KeptOffsets {
 public:
  explicit KeptOffsets(Grid grid) : grid_(std::move(grid)) {}

  void add(std::int64_t frame) { frames_.insert(frame); }

  // The frame that is first due at `instant`, in place of the one that the changes give.
  std::int64_t frame_for(Nanos instant, std::int64_t planned) const;

  // Whether the jump to a shorter offset left this frame of the run no way to be on time.
  bool overtakes(const FrameSpan& run, std::int64_t frame) const;

 private:
  Grid grid_;
  std::set<std::int64_t> frames_;
};

// A frame with an offset that it never had becomes mislabelled. One with an old offset becomes late, unless
// its node cannot be expected to have heard.
KeptOffsets settle_offsets(Tape& tape, ProcessId node, const FaultLog& faults);

}  // namespace fabric::lab
