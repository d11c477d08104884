// The signal that the judge decodes. docs/judge.md gives its format.
#pragma once

#include <vector>

#include "base/media/input.h"
#include "node/signal/coded_signal.h"
#include "plant/plant.h"

namespace fabric {

class TestSignal final : public Input {
 public:
  TestSignal(const Plant& plant, FlowId flow);

  std::size_t picture(FrameNumber frame, TrueTime captured, MutableBytes out) override;
  bool samples(SampleNumber first, TrueTime captured, MutableBytes out) override;
  std::size_t data(FrameNumber frame, TrueTime captured, MutableBytes out) override;
  bool stands_alone() const override { return true; }

 private:
  std::uint32_t identity_;
  std::uint32_t instant_bytes_;
  Rate rate_;
  std::unique_ptr<CodedSignal> coded_;  // for a compressed picture

  // A block that spans packets is made once, so that all its parts give one capture time.
  std::int64_t held_start_ = -1;
  std::vector<std::uint8_t> held_;
};

}  // namespace fabric
