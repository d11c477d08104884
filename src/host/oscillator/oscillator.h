// A simulated oscillator: what one process reads at each true time.
#pragma once

#include <vector>

#include "plant/plant.h"

namespace fabric {

// Readings are a pure function of the arguments and the faults, so past times read right, and a restarted
// process that is given the same ones again has the same oscillator.
class Oscillator {
 public:
  // Give each process its own seed.
  Oscillator(const ClockSpec& spec, TrueTime plant_start, std::uint64_t seed);

  LocalTime read(TrueTime time) const;

  // The first instant that reads `reading` or more. Of readings that a step back repeats, it is the later
  // one.
  TrueTime when(LocalTime reading) const;

  // Faults, which last from `at` on. One given out of order takes effect with the one before it.
  void step(TrueTime at, Nanos by) { add_fault(at, by, 0); }
  void change_rate(TrueTime at, double by_ppm) { add_fault(at, 0ns, by_ppm); }

 private:
  // A time without faults. Times are nanoseconds from the plant's start.
  struct Stretch {
    std::int64_t from = 0;
    std::int64_t offset = 0;  // at `from`, without wander
    double drift = 0;
  };

  void add_fault(TrueTime at, Nanos step, double ppm);
  std::int64_t error(const Stretch& stretch, std::int64_t elapsed) const;
  double wander(std::int64_t elapsed) const;
  double knot(std::int64_t index) const;

  std::int64_t start_;
  std::uint64_t seed_;
  double amplitude_;
  std::vector<Stretch> stretches_;
};

}  // namespace fabric
