// The plant time that a clock shows: continuous, and turning toward the best estimate.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "clock/estimate.h"

namespace fabric::clock {

// It remembers its recent past, so that essences with different lags read the same time for one instant.
class SlewedClock {
 public:
  // From `line.at` on: the line, plus `correction` made up evenly over `span`.
  struct Leg {
    Estimate<PlantTime> line;
    double correction = 0;
    double span = 1;
  };

  // Until the first call it shows the oscillator. `target` is where it should be now. Returns whether it
  // jumped, which it does only if all of the target's interval is far away. A clock that captures
  // says how far noise and queues may have thrown the target.
  bool turn_to(const Estimate<PlantTime>& target, std::optional<double> noise);

  bool set() const { return count_ > 0; }
  PlantTime plant_time(LocalTime local) const;
  LocalTime local_time(PlantTime time) const;
  std::uint64_t steps() const { return steps_; }

  std::vector<Leg> legs() const;  // oldest first
  void set_legs(std::span<const Leg> legs);

 private:
  static constexpr std::size_t kLegs = 64;

  template <class Began>
  const Leg& leg_where(Began began) const;
  void push(const Leg& leg);

  std::array<Leg, kLegs> legs_;
  std::size_t newest_ = 0;
  std::size_t count_ = 0;
  double scatter_ = 0;  // so much of a gap may be the work of noise, and not of a step
  std::uint64_t steps_ = 0;
};

}  // namespace fabric::clock
