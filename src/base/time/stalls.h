// The longest times for which a process has lately been held up.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/time/instant.h"

namespace fabric {

class Stalls {
 public:
  static constexpr Nanos kWindow = 4s;
  static constexpr std::size_t kMost = 8;

  void expect_turn(LocalTime now, LocalTime wake) {
    expected_ = std::max(wake, now);
    sleep_ = expected_ - now;
  }

  // A stall that began in a sleep is longer than the wake-up is late.
  void begin_turn(LocalTime now) {
    late_ = now > expected_ ? now - expected_ : 0ns;
    if (late_ >= kShortest) note(now, late_ + std::min(late_, sleep_) / 2);
  }
  Nanos late() const { return late_; }  // this turn's wake-up

  void note(LocalTime now, Nanos late) {
    if (late < kShortest || late > kLongest) return;
    const auto length = [&](const Stall& stall) { return stall.length_at(now); };
    Stall& least = *std::ranges::min_element(stalls_, {}, length);
    if (late > length(least)) least = {now, late};
  }

  std::vector<Nanos> longest(LocalTime now) const {
    std::vector<Nanos> lengths;
    for (const Stall& stall : stalls_) {
      if (stall.length_at(now) > 0ns) lengths.push_back(stall.length);
    }
    return lengths;
  }

 private:
  // A shorter one is lost in any frame's rounding. A longer one is an outage, which no margin should cover.
  static constexpr Nanos kShortest = 2ms;
  static constexpr Nanos kLongest = 250ms;

  struct Stall {
    LocalTime ended;
    Nanos length{0};

    Nanos length_at(LocalTime now) const { return abs(now - ended) < kWindow ? length : 0ns; }
  };

  std::array<Stall, kMost> stalls_{};
  LocalTime expected_ = LocalTime::max();
  Nanos sleep_{0};
  Nanos late_{0};
};

}  // namespace fabric
