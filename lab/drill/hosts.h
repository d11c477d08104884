// A drill across hosts: a witness on each records what it saw, and one judge hears them all afterwards.
#pragma once

#include "lab/drill/drill.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

struct WitnessOptions {
  RunningOptions running;
  std::uint32_t begin = 0;  // of the measured time, in Unix seconds
  bool operate = false;     // this host sends the traffic
};

boost::json::object witness(const Plant& plant, const Drill& drill, const WitnessOptions& options);

// Each host's true time is its own date, so the report says how far apart those were.
boost::json::object hear_witnesses(const Plant& plant, const Drill& drill,
                                   const std::vector<std::filesystem::path>& records,
                                   double clocks_within_ms);

}  // namespace fabric::lab
