// When, in true time, a node captured each instant of plant time. For the test signal alone.
#pragma once

#include <vector>

#include "base/time/rate.h"
#include "clock/clock.h"

namespace fabric {

// Each instant is captured once, as the clock first passes it. Essences ask about it later, as each is sent,
// and by then the clock may have jumped or shown it a second time.
class Shutter {
 public:
  static constexpr std::int64_t kBlockSamples = kSampleRate / 1000;

  // Essences ask within `memory`.
  Shutter(const Io& io, const Clock& clock, Nanos memory) : io_(io), clock_(clock), memory_(memory) {}

  void remember(Nanos longer);  // in place of `memory`

  // Call for each rate of pictures or data that the node captures.
  void add_rate(Rate rate);

  // Captures all that the clock has newly passed.
  void advance(PlantTime now);
  PlantTime passed() const { return passed_; }

  TrueTime frame(PlantTime start);

  // Samples are timed a millisecond at a time. The first block in a frame is timed from the frame's start,
  // which a reader can then work out exactly, whatever the clock did in between.
  TrueTime sample(SampleNumber sample);

  // A successor's slewed clock has been set to the old process's. A few microseconds of that are no step
  // back.
  void follow_dial(PlantTime now) {
    if (now < passed_ && passed_ - now < 5us) passed_ = now;
  }

  // For a clock that was far ahead, and has to capture the same instants anew.
  void rewind();

 private:
  struct Shot {
    PlantTime time;
    TrueTime truth;
  };

  Shot& shot(PlantTime time, std::size_t column);

  const Io& io_;
  const Clock& clock_;
  Nanos memory_;
  PlantTime passed_;
  std::vector<Rate> rates_;
  std::vector<Shot> shots_;  // two for each millisecond: a frame's start, and a block's
};

}  // namespace fabric
