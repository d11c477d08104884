// A drill across hosts: a witness on each records what it saw, and one judge hears them all afterwards.
#pragma once

#include "lab/drill/drill.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

struct WitnessOptions {
  RunningOptions running;
  std::uint32_t begin = 0;    // of the measured time, in Unix seconds
  bool operate = false;       // this host sends the traffic
  bool look_up_last = false;  // and asks after no salvo until the end
  bool late = false;          // its host has come back during the run, so it records only the rest
};

boost::json::object witness(const Plant& plant, const Drill& drill, const WitnessOptions& options);

struct HearingOptions {
  std::vector<std::filesystem::path> records;
  double clocks_within_ms = 0;       // each host's true time is its own date, so the report repeats this
  std::filesystem::path faults;      // an events file of those that were caused by other means
  std::vector<std::string> starved;  // hosts, whose routes the report counts apart
  double from_s = 0;                 // frames and takes are counted in this part of the measured time
  std::optional<double> until_s;
};

boost::json::object hear_witnesses(const Plant& plant, const Drill& drill, const HearingOptions& options);

}  // namespace fabric::lab
