// What a simulated process's work costs, where it costs anything. journal/weather.md has the calibration.
#pragma once

#include "base/time/instant.h"

namespace fabric::lab::cost {

struct Price {
  Nanos each;
  double ns_per_byte = 0;

  Nanos of(std::size_t bytes) const {
    return each + Nanos{static_cast<std::int64_t>(ns_per_byte * static_cast<double>(bytes))};
  }
};

inline constexpr Nanos kWakeUp = 25us;
inline constexpr Price kTrunkSent{4us, 0.33};
inline constexpr Price kTrunkRelayed{2us, 0.25};
inline constexpr Price kTrunkPlayed{2us, 0.9};  // with its share of playout
inline constexpr Price kTrunkCaptured{4us, 1.0};
inline constexpr Price kClock{3us};
inline constexpr Price kControlSent{10us, 20};
inline constexpr Price kControlReceived{10us, 60};
inline constexpr Price kRequest{30us, 40};

}  // namespace fabric::lab::cost
