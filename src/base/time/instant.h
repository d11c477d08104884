// The three timescales and the media counters, as types that do not mix.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace fabric {

using Nanos = std::chrono::nanoseconds;
using namespace std::chrono_literals;

template <class Scale>
using Instant = std::chrono::time_point<Scale, Nanos>;

// All three count from the PTP epoch, 1970-01-01 00:00:00 TAI.
using LocalTime = Instant<struct LocalScale>;  // one process's raw oscillator
using PlantTime = Instant<struct PlantScale>;  // the timescale that the clocks agree on
using TrueTime = Instant<struct TrueScale>;    // seen only by runtimes, the test signal and the judge

template <class Scale>
constexpr std::int64_t epoch_ns(Instant<Scale> time) {
  return time.time_since_epoch().count();
}

// A position counted from the epoch. The difference of two is a plain number.
template <class Unit>
struct Count {
  std::int64_t value = 0;

  constexpr auto operator<=>(const Count&) const = default;
  constexpr Count operator+(std::int64_t steps) const { return {value + steps}; }
  constexpr Count operator-(std::int64_t steps) const { return {value - steps}; }
  constexpr std::int64_t operator-(Count other) const { return value - other.value; }
  constexpr Count& operator++() {
    ++value;
    return *this;
  }
};

using FrameNumber = Count<struct FrameUnit>;
using SampleNumber = Count<struct SampleUnit>;  // also an audio flow's unwrapped RTP timestamp
using RtpTicks = Count<struct TickUnit>;        // an unwrapped 90 kHz RTP timestamp

}  // namespace fabric
