// Intervals of time and rate, which add hop by hop, and the announced slews on top of them.
#pragma once

#include <algorithm>
#include <cmath>

#include "clock/assumptions.h"

namespace fabric::clock {

// The root's oscillator, on a line that continues the root before it. Plant time is this plus the slews.
using BaseTime = Instant<struct BaseScale>;

// An interval this narrow may prove alignment, and proves the most from its middle.
inline constexpr double kSharp = 20'000;

// What another scale reads at each reading of an oscillator, and how far that may be out.
template <class Time>
struct Estimate {
  LocalTime at;
  Time value;
  double rate = 0;   // how much faster the other scale runs
  double error = 0;  // nanoseconds either way, at `at`
  double rate_error = 0;

  Time value_at(LocalTime local) const {
    return value + (local - at) + to_nanos(rate * to_double(local - at));
  }

  double error_at(LocalTime local, double wander) const {
    const double age = std::abs(to_double(local - at));
    return error + age * (rate_error + wander * age / 2);
  }

  Estimate moved_to(LocalTime local, double wander) const {
    return {local, value_at(local), rate, error_at(local, wander),
            rate_error + wander * std::abs(to_double(local - at))};
  }
};

// A neighbour's estimate, seen through the link to it.
inline Estimate<BaseTime> through(const Estimate<LocalTime>& link, const Estimate<BaseTime>& theirs,
                                  double wander) {
  const Estimate<BaseTime> there = theirs.moved_to(link.value, wander);
  return {link.at, there.value, link.rate + there.rate + link.rate * there.rate, link.error + there.error + 2,
          link.rate_error + there.rate_error};
}

// A link's least delay there and back, at the most, and how much less it may be, in nanoseconds.
struct RoundTrip {
  double value = 0;
  double doubt = 0;
};

// The latest announced slew. It is announced only once the one before has begun, so it tells all.
struct Slew {
  BaseTime from;
  Nanos offset{0};  // of plant time from base time, at `from`
  double rate_before = 0;
  double rate_after = 0;

  double rate_at(BaseTime time) const { return time < from ? rate_before : rate_after; }
  Nanos offset_at(BaseTime time) const { return offset + to_nanos(rate_at(time) * to_double(time - from)); }
  PlantTime apply(BaseTime time) const { return PlantTime{time.time_since_epoch() + offset_at(time)}; }
};

// The most that the plant can have slewed unheard, when the latest news from the root is this old.
inline double missed_slews(Nanos silence) {
  const double unheard = to_double(std::max(silence - kSlewNotice, 0ns));
  return kMaxSlew * unheard * (1 + unheard / (2 * to_double(kSlewNotice)));
}

}  // namespace fabric::clock
