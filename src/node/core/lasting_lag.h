#pragma once

#include <algorithm>
#include <utility>

#include "base/time/instant.h"

namespace fabric {

// How much later than planned a flow keeps coming, as the least of its recent arrivals. A router that once
// woke late is not a longer path.
class LastingLag {
 public:
  void note(PlantTime now, Nanos lag) {
    if (abs(now - std::exchange(noted_, now)) > kForgotten) {
      earlier_ = 0ns;
    } else if (abs(now - began_) >= kSpan) {
      earlier_ = least_;
    } else {
      least_ = std::min(least_, lag);
      return;
    }
    least_ = lag;
    began_ = now;
  }

  Nanos at(PlantTime now) const {
    return abs(now - noted_) > kForgotten ? 0ns : std::max(std::min(earlier_, least_), 0ns);
  }

 private:
  static constexpr Nanos kSpan = 50ms;
  static constexpr Nanos kForgotten = 100ms;

  PlantTime noted_;
  PlantTime began_;
  Nanos least_{0};    // since then
  Nanos earlier_{0};  // in the span before
};

}  // namespace fabric
