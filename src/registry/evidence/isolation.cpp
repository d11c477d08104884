#include "registry/evidence/isolation.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

namespace fabric::registry {

std::vector<bool> find_isolated(const Plant& plant, std::span<const LinkId> down,
                                const std::function<bool(ProcessId)>& is_alive) {
  const std::size_t count = plant.processes.size();
  std::vector<bool> isolated(count);
  if (down.empty()) return isolated;

  // Those behind a dead router cannot say that they have lost it, so one witness stands for all its links.
  std::vector<bool> up(plant.links.size(), true);
  for (const LinkId id : down) {
    up[id] = false;
    for (const ProcessId end : {plant.links[id].a, plant.links[id].b}) {
      if (is_alive(end)) continue;
      for (const Port& port : plant.processes[end].ports) up[port.link] = false;
    }
  }

  boost::disjoint_sets_with_storage<> planned(count);
  boost::disjoint_sets_with_storage<> working(count);
  std::vector<bool> linked(count);
  for (const LinkId id : present(plant.links)) {
    const Link& link = plant.links[id];
    if (!link.media || plant.processes[link.a].remote || plant.processes[link.b].remote) continue;
    planned.union_set(link.a, link.b);
    if (!up[id]) continue;
    working.union_set(link.a, link.b);
    linked[link.a] = linked[link.b] = true;
  }

  // Replicas carry no media, but weigh for the parts that they reach.
  std::vector<std::size_t> weights(count);
  for (const ProcessId id : present(plant.processes)) {
    weights[working.find_set(id)] += linked[id] ? 1 : 0;
    if (plant.processes[id].role != Role::registry) continue;
    for (const Port& port : plant.processes[id].ports)
      weights[working.find_set(port.peer)] += up[port.link] && linked[port.peer] ? 1 : 0;
  }
  const auto rest = static_cast<ProcessId>(std::ranges::max_element(weights) - weights.begin());
  const auto is_for_media = [&](const Port& port) { return plant.links[port.link].media; };
  for (const ProcessId id : present(plant.processes)) {
    isolated[id] = linked[id] ? working.find_set(id) != rest && planned.find_set(id) == planned.find_set(rest)
                              : std::ranges::any_of(plant.processes[id].ports, is_for_media);
  }
  return isolated;
}

}  // namespace fabric::registry
