// What a busy host does to the processes on it. Neither they nor the judge are told.
#pragma once

#include <variant>
#include <vector>

#include "base/io/ids.h"
#include "host/faults/dice.h"

namespace fabric::lab {

inline constexpr Nanos kShortestStall = 500us;
inline constexpr double kFewestCpus = 0.001;
inline constexpr double kMostCpus = 4096;

// Processes are held up at random moments. Each doubling of a stall's length makes it half as frequent.
struct Stalls {
  double share = 0;  // of the time
  Nanos longest{0};
  bool together = false;  // as on one machine; otherwise each process has its own

  Nanos draw_length(Dice& dice) const;
  Nanos draw_gap(Dice& dice) const;
};

// Processes share this many CPUs. In simulation 1.5 is two CPUs at three quarters of their speed.
struct Squeeze {
  double cpus = 1;
};

struct Weather {
  std::vector<ProcessId> targets;
  std::variant<Stalls, Squeeze> trouble;
  TrueTime until;
};

// The sets of a weather's targets that stall at the same moments.
std::vector<std::vector<ProcessId>> stalled_sets(const Weather& weather);

}  // namespace fabric::lab
