// Tells timestamps of sound that are rounded or noisy from those that step, or go slowly between two values.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "node/edge/times.h"

namespace fabric::pb {
class InputHandOver;
}

namespace fabric::edge {

// Noise is taken off, so the sound stays where its first timestamp put it. But that was as noisy as the rest,
// and a creep is taken off with them. So nothing places such sound to a sample.
class SoundNoise {
 public:
  // For each small step that is taken off.
  void add(PlantTime now, std::int64_t step) {
    const Nanos waited = abs(now - std::exchange(last_, now));
    if (waited >= kFarJump) {
      taken_off_ = taken_off();
      bout_ = {.first = step, .found_it_misplaced = found_ && std::abs(taken_off_) > 1};
      before_bout_ = taken_off_;
    }
    bout_.quick = waited < kQuick ? std::min(bout_.quick + 1, kSureOfNoise) : 0;
    taken_off_ += step;
    bout_.sum += step;
    (step > 0 ? bout_.rose : bout_.fell) = true;
    const bool is_third_value = bout_.sum != 0 && bout_.sum != bout_.first;
    bout_.is_noise |= bout_.rose && bout_.fell && (is_third_value || bout_.quick == kSureOfNoise);
    goes_on_ = bout_.is_noise;
    found_ = found_ || goes_on_;
  }
  void note_placed() { taken_off_ = before_bout_ = 0; }  // by its timestamps as they are now
  void note_arrival(PlantTime now) { goes_on_ = goes_on_ && abs(now - last_) < kSteadyAfter; }

  bool has_been_found() const { return found_; }
  bool goes_on() const { return goes_on_; }
  // Steps that are no noise leave sound that was in its place just there.
  std::int64_t taken_off() const {
    return bout_.is_noise || bout_.found_it_misplaced ? taken_off_ : before_bout_;
  }

  // It comes to no more than a file's rounding, so no sample is missing.
  bool is_rounding() const { return goes_on_ && std::abs(taken_off_) * kOneSample <= kRounding; }

  void write_hand_over(pb::InputHandOver& out) const;
  void inherit(const pb::InputHandOver& old);

 private:
  static constexpr Nanos kSteadyAfter = 750ms;
  static constexpr Nanos kQuick = 100ms;  // a few coded frames
  static constexpr int kSureOfNoise = 4;  // quick steps in a row

  // Steps that each came soon after the last.
  struct Bout {
    std::int64_t first = 0;
    std::int64_t sum = 0;
    int quick = 0;
    bool rose = false;
    bool fell = false;
    bool is_noise = false;
    bool found_it_misplaced = false;
  };

  Bout bout_;
  PlantTime last_;
  std::int64_t taken_off_ = 0;  // since it was placed
  std::int64_t before_bout_ = 0;
  bool found_ = false;
  bool goes_on_ = false;
};

}  // namespace fabric::edge
