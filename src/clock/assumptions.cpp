#include "clock/assumptions.h"

#include <algorithm>
#include <cmath>

#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric::clock {

// Only the worst of each figure is read, as from a data sheet. No clock knows its own errors.
Assumptions::Assumptions(const Plant& plant) : tick(beat_period(plant)), frame_life(backlog_time(plant)) {
  for (const Process& process : plant.processes) {
    drift = std::max(drift, std::abs(process.clock.drift_ppm) * 1e-6);
    wander = std::max(wander, 2 * process.clock.wander_ppb_per_s * 1e-18);
    if (process.clock.host) loosest_host = std::max(loosest_host, process.clock.host->within);
  }
  for (const Link& link : plant.links) {
    longest_link = std::max(longest_link, std::max(link.a_to_b.steady, link.b_to_a.steady));
  }
  for (const Flow& flow : plant.flows) longest_lag = std::max(longest_lag, flow.lag);
}

}  // namespace fabric::clock
