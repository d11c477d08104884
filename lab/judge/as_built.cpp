#include "lab/judge/as_built.h"

#include <algorithm>

#include "lab/judge/distances.h"
#include "plant/cheapest.h"

namespace fabric::lab {
namespace {

// The manual's rule, and not the product's code, so that a clock which leans too far has no excuse: a clock
// that is unsure by over 4 ms leans, and from 8 ms by all of its doubt.
Nanos lean_of(Nanos doubt) { return doubt <= 4ms ? 0ns : std::min<Nanos>(2 * (doubt - 4ms), doubt); }

bool hides_delay(const Link& link) { return link.injected.hidden_delay > 0ns; }

// What crossing the link adds to a clock's doubt. Only a hidden delay excuses anything.
Nanos doubt_across(const Link& link) {
  if (!hides_delay(link)) return 0ns;
  const Nanos half = link.max_asymmetry / 2;
  return link.asymmetry_stated ? half : std::min(half, link.injected.hidden_delay);
}

// Each process's doubt, beyond the widest bound that is stated for a host clock.
std::vector<Nanos> doubts(const Plant& plant) {
  std::map<ProcessId, Nanos> origins;
  Nanos widest{0};
  for (const ProcessId id : present(plant.processes)) {
    const auto& host = plant.processes[id].clock.host;
    if (host) widest = std::max(widest, origins[id] = host->within);
  }
  const ClockWays ways(plant);
  if (origins.empty() && !ways.roots().empty()) {
    const auto priority = [&](ProcessId id) { return plant.processes[id].clock.priority; };
    origins[std::ranges::min(ways.roots(), {}, priority)] = 0ns;
  }
  const auto step = [&](ProcessId, const Port& port, Nanos so_far) -> std::optional<Nanos> {
    const Link& link = plant.links[port.link];
    return link.removed ? std::nullopt : std::optional(so_far + doubt_across(link));
  };
  std::vector<Nanos> least(plant.processes.size(), Nanos::max());
  for (const auto& [origin, own] : origins) {
    const auto reached = cheapest_ways<Nanos>(plant, origin, step);
    for (ProcessId id = 0; id < reached.size(); ++id) {
      if (reached[id]) least[id] = std::min(least[id], own + reached[id]->cost - widest);
    }
  }
  std::ranges::replace(least, Nanos::max(), 0ns);
  return least;
}

}  // namespace

// A link that is longer than its file allows may have all of that one way, whatever asymmetry it states.
Plant as_built(Plant plant) {
  for (Link& link : plant.links) {
    const Nanos there = link.injected.a_to_b.delay + link.injected.hidden_delay;
    const Nanos back = link.injected.b_to_a.delay + link.injected.hidden_delay;
    if (there + back <= link.a_to_b.steady + link.b_to_a.steady) continue;
    link.asymmetry_stated = false;
    // Where a delay is stated, the rest may be a queue.
    if (std::min(link.a_to_b.steady, link.b_to_a.steady) > 0ns)
      link.max_asymmetry += there + back - link.a_to_b.steady - link.b_to_a.steady;
    link.a_to_b.steady = there;
    link.b_to_a.steady = back;
  }
  return plant;
}

Paths paths_as_built(const Plant& plant) {
  Paths paths(plant);
  if (std::ranges::none_of(plant.links, hides_delay)) return paths;
  const std::vector<Nanos> unsure = doubts(plant);
  for (ProcessId id = 0; id < unsure.size(); ++id) {
    const Process& process = plant.processes[id];
    const Nanos lean = lean_of(unsure[id]);
    // A plant that is being drawn has no destinations yet, and any node may be given some.
    const bool outputs =
        plant.destinations.empty() ? process.role == Role::node : !process.destinations.empty();
    paths.set_lean(id, {process.flows.empty() ? 0ns : lean, outputs ? lean : 0ns});
  }
  return paths;
}

}  // namespace fabric::lab
