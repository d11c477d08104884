#include "clock/expected_leans.h"

#include <algorithm>

#include "clock/assumptions.h"
#include "clock/ranking.h"
#include "plant/cheapest.h"

namespace fabric::clock {
namespace {

// The hosts' clocks, or else the root.
std::vector<ProcessId> origins_of_time(const Plant& plant) {
  std::vector<ProcessId> origins = present(plant.processes);
  const auto has_host_clock = [&](ProcessId id) { return plant.processes[id].clock.host.has_value(); };
  if (std::ranges::any_of(origins, has_host_clock)) {
    std::erase_if(origins, std::not_fn(has_host_clock));
    return origins;
  }
  const Ranking ranking(plant);
  return {std::ranges::min(origins, {}, [&](ProcessId id) { return ranking.as_root(id); })};
}

}  // namespace

Nanos possible_asymmetry(const Link& link) {
  const Nanos real =
      link.a_to_b.steady - link.injected.a_to_b.delay + link.b_to_a.steady - link.injected.b_to_a.delay;
  return link.asymmetry_stated ? link.max_asymmetry : std::max(real, link.max_asymmetry);
}

Nanos lean_for(Nanos unsure) { return std::max(std::min(2 * (unsure - kGuess), unsure), 0ns); }

Paths paths_with_expected_leans(const Plant& plant) {
  const auto step = [&](ProcessId, const Port& port, Nanos so_far) -> std::optional<Nanos> {
    const Link& link = plant.links[port.link];
    return link.removed ? std::nullopt : std::optional(so_far + link.max_asymmetry / 2);
  };
  std::vector<std::optional<Nanos>> bounds(plant.processes.size());
  for (const ProcessId origin : origins_of_time(plant)) {
    const Nanos own = plant.processes[origin].clock.host.value_or(HostClockSpec{}).within;
    const auto ways = cheapest_ways<Nanos>(plant, origin, step);
    for (ProcessId id = 0; id < ways.size(); ++id) {
      if (ways[id]) bounds[id] = std::min(bounds[id].value_or(Nanos::max()), own + ways[id]->cost);
    }
  }
  Paths paths(plant);
  const Nanos loosest_host = Assumptions(plant).loosest_host;
  for (ProcessId id = 0; id < bounds.size(); ++id) {
    const Nanos lean = lean_for(bounds[id].value_or(0ns) - loosest_host);
    if (plant.processes[id].role == Role::node) paths.set_lean(id, {lean, lean});
  }
  return paths;
}

}  // namespace fabric::clock
