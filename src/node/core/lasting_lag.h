#pragma once

#include <algorithm>
#include <optional>

#include "base/time/instant.h"

namespace fabric {

// How far a plane is behind, as the lesser of two looks. A router that once woke late is not a slow plane.
class LastingLag {
 public:
  Nanos look(PlantTime now, Nanos lag) {
    if (abs(now - looked_) >= kApart) {
      earlier_ = latest_.value_or(lag);
      latest_ = lag;
      looked_ = now;
    }
    return std::min(earlier_, lag);
  }

 private:
  static constexpr Nanos kApart = 100ms;  // under the time between reports, so that each makes a look

  PlantTime looked_;
  std::optional<Nanos> latest_;
  Nanos earlier_{0};
};

}  // namespace fabric
