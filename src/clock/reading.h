// What is measured of a link.
#pragma once

#include "clock/estimate.h"

namespace fabric::clock {

// One message's two stamps.
struct Crossing {
  LocalTime here;
  LocalTime there;
};

struct Reading {
  RoundTrip trip;
  Estimate<LocalTime> line;  // of the far oscillator, as if the two ways were equal
};

}  // namespace fabric::clock
