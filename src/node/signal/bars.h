// Pictures and tones for people: each source has its own colours and note, and flashes with a beep once a
// second, so that a cut and any slip between picture and sound are easy to notice. A slate is only its label,
// in silence.
#pragma once

#include <vector>

#include "base/media/input.h"
#include "node/signal/timecode.h"
#include "plant/plant.h"

namespace fabric {

class Bars final : public Input {
 public:
  Bars(const Plant& plant, FlowId flow);

  std::size_t picture(FrameNumber frame, TrueTime captured, MutableBytes out) override;
  bool samples(SampleNumber first, TrueTime captured, MutableBytes out) override;
  std::size_t data(FrameNumber frame, TrueTime captured, MutableBytes out) override;
  bool stands_alone() const override { return true; }

 private:
  Timecode timecode(FrameNumber frame) const {
    return {zone_.time_of_day(frame, format_.rate), format_.rate};
  }

  TimeZone zone_;
  Format format_;
  SourceId source_;
  bool slate_;
  std::vector<std::uint8_t> still_;  // the parts of the picture that never change
};

}  // namespace fabric
