// A source's audio delay trim, for sound that reaches the plant ahead of its picture.
#pragma once

#include "base/media/input.h"
#include "node/edge/buffers.h"
#include "node/edge/schedule.h"

namespace fabric::edge {

inline constexpr Nanos kMaxAudioDelay = 500ms;

// A longer delay repeats what was just heard, and a shorter one skips. The first starts with silence.
// Whatever else the line lacks is lost.
class AudioDelay final : public Input {
 public:
  AudioDelay(Input& input, const Format& format);

  void set(Schedule<std::int64_t> samples) { schedule_ = std::move(samples); }

  bool samples(SampleNumber first, TrueTime captured, MutableBytes out) override;

  // Trimmed sound is where an operator put it, which no clock can prove right.
  bool assumed() const override { return delay_ != 0 || input_.assumed(); }
  Cohort cohort(PlantTime captured) const override;
  bool unprotected(PlantTime now) const override { return input_.unprotected(now); }

 private:
  Input& input_;
  std::unique_ptr<Buffer> line_;
  std::uint32_t generation_ = 0;  // of the stream that it holds
  Schedule<std::int64_t> schedule_;
  std::int64_t delay_ = 0;
  Schedule<Cohort> cohorts_;  // of what the line holds, from each move
  std::optional<PlantTime> placed_;
  std::optional<SampleNumber> began_;
  bool is_first_ = false;  // it began for the first delay, and not for a node that has started again
};

}  // namespace fabric::edge
