// What the clock's messages show of a link, for those who plan by it.
#pragma once

#include "base/time/instant.h"

namespace fabric::clock {

struct Exchange {
  Nanos round_trip{0};  // less what the network says that it held the messages for
  Nanos inward{0};      // likewise, from one oscillator's reading to the other's, so with their offset
  Nanos held{0};        // what the network said of the latest inward one
  bool agreed = false;  // the link is measured, and neither oscillator has stepped since
};

struct SyncArrival {
  std::uint16_t sequence = 0;
  LocalTime time;
};

// A process's best estimate of plant time, before any lean, less its oscillator's reading.
struct Bearing {
  Nanos offset{0};
  bool trusted = false;  // or it is only held over, and the oscillator may have stepped
};

}  // namespace fabric::clock
