// Seeded randomness that is cheap to start, and the same with every standard library (SplitMix64).
#pragma once

#include <cstdint>

#include "base/time/instant.h"

namespace fabric {

class Dice {
 public:
  // Different streams of one seed are unrelated.
  explicit Dice(std::uint64_t seed, std::uint64_t stream = 0) : state_(mix(mix(seed + kStep) + stream)) {}

  std::uint64_t next() { return mix(state_ += kStep); }
  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // from 0 up to 1
  bool chance(double probability) { return fraction() < probability; }
  Nanos between(Nanos low, Nanos high) { return low + Nanos{below((high - low).count() + 1)}; }

  template <class List>
  const auto& pick(const List& list) {
    return list[below(std::size(list))];
  }

 private:
  static constexpr std::uint64_t kStep = 0x9E3779B97F4A7C15;

  static constexpr std::uint64_t mix(std::uint64_t z) {
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9;
    z = (z ^ (z >> 27)) * 0x94D049BB133111EB;
    return z ^ (z >> 31);
  }

  std::uint64_t state_;
};

}  // namespace fabric
