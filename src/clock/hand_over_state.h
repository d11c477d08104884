// What a process that takes over from another must share with it, for their stamps to be those of one clock.
#pragma once

#include <optional>
#include <vector>

#include "clock/slewed_clock.h"

namespace fabric::clock {

// Both read one oscillator. The successor measures the links for itself, so no bound is taken on trust.
struct HandOverState {
  std::vector<SlewedClock::Leg> legs;
  unsigned pass = 0;
  std::uint8_t run = 0;
  std::uint16_t tenure = 0;
  std::optional<Nanos> bound;                // unless its stamps have none
  std::optional<Estimate<BaseTime>> course;  // of its flywheel, unless it has lost the time

  struct Sync {
    std::uint16_t sequence = 0;
    LocalTime sent;
  };
  std::vector<Sync> syncs;  // the latest, by port
};

}  // namespace fabric::clock
