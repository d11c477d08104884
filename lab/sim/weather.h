// What busy hosts and real networks do to processes. Neither they nor the judge are told.
#pragma once

#include <variant>
#include <vector>

#include "base/io/ids.h"
#include "host/faults/dice.h"
#include "lab/sim/host_trace.h"
#include "lab/sim/wan.h"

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

// Stalls that come about this often, with any length in a range as likely as another.
struct Pauses {
  Nanos every{0};
  Nanos shortest{0};
  Nanos longest{0};

  Nanos draw_length(Dice& dice) const { return dice.between(shortest, longest); }
  Nanos draw_gap(Dice& dice) const { return draw_wait(dice, every); }
};

// Machines stand still, each at its own moments, and their networks with them.
struct HostStalls {
  std::vector<std::vector<ProcessId>> hosts;
  std::variant<Stalls, Pauses, HostTraces> pattern;
  double slowness = 1;  // simulated work takes this many times as long

  std::vector<std::shared_ptr<const HostReplay>> draw(Dice& dice, TrueTime from, TrueTime until) const;
};

struct Weather {
  std::vector<ProcessId> targets;
  std::variant<Stalls, Squeeze, HostStalls, Wan> trouble;
  TrueTime until;
};

// The sets of a weather's targets that stall at the same moments.
std::vector<std::vector<ProcessId>> stalled_sets(const Weather& weather);

}  // namespace fabric::lab
