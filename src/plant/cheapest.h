// Dijkstra's search over a plant's links, for any idea of cost.
#pragma once

#include <optional>
#include <queue>

#include "plant/plant.h"

namespace fabric {

template <class Cost>
struct Reached {
  Cost cost{};
  ProcessId from = 0;  // the process before it on the way
  LinkId link = 0;     // between the two
};

// The cheapest way from `origin` to each process, or nothing where there is none. `step(at, port, so_far)`
// gives the cost at the port's far end, or nothing if the way may not go on there.
template <class Cost>
std::vector<std::optional<Reached<Cost>>> cheapest_ways(const Plant& plant, ProcessId origin,
                                                        const auto& step) {
  std::vector<std::optional<Reached<Cost>>> best(plant.processes.size());
  best[origin] = Reached<Cost>{.from = origin};
  using Open = std::pair<Cost, ProcessId>;
  std::priority_queue<Open, std::vector<Open>, std::greater<>> frontier;
  for (frontier.emplace(Cost{}, origin); !frontier.empty();) {
    const auto [so_far, at] = frontier.top();
    frontier.pop();
    if (best[at]->cost < so_far) continue;
    for (const Port& port : plant.processes[at].ports) {
      const std::optional<Cost> cost = step(at, port, so_far);
      if (!cost || (best[port.peer] && best[port.peer]->cost <= *cost)) continue;
      best[port.peer] = Reached<Cost>{*cost, at, port.link};
      frontier.emplace(*cost, port.peer);
    }
  }
  return best;
}

}  // namespace fabric
