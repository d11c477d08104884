// Whether a node keeps losing packets in every plane that it has. A take's first frames then need the time to
// ask for theirs again, and the registry names its frame to suit.
#pragma once

#include <algorithm>

#include "base/time/instant.h"

namespace fabric {

// The longer that losses have kept coming, the longer they are expected. So one burst slows no take for long.
class RecurringLoss {
 public:
  void note(PlantTime now) {
    if (now < last_ || now - last_ > kMemory) first_ = now;
    last_ = now;
  }

  bool is_expected(PlantTime now) const {
    return now >= last_ && now - last_ < std::min(kTimesAsLong * (last_ - first_), kMemory);
  }

 private:
  static constexpr Nanos kMemory = 30s;
  static constexpr int kTimesAsLong = 4;

  PlantTime first_;
  PlantTime last_;
};

}  // namespace fabric
