#include "registry/admission/prospect.h"

#include <algorithm>

namespace fabric {

std::list<Prospect> prospects_of(const Plant& plant, const Paths& paths, const FlowTrees& trees) {
  const auto is = [&](ProcessId id, Role role) { return plant.processes[id].role == role; };
  const auto is_in_service = [&](ProcessId id) {
    return std::ranges::any_of(plant.processes[id].ports,
                               [&](const Port& port) { return paths.carries_media(port.link); });
  };
  bool nodes_down = false;
  std::vector<LinkId> others_down;
  for (const LinkId id : present(plant.links)) {
    const Link& link = plant.links[id];
    if (paths.carries_media(id) || !link.media || is(link.a, Role::registry) || is(link.b, Role::registry))
      continue;
    const auto joins_a_node = [&](ProcessId end, ProcessId other) {
      return is(end, Role::node) && is_in_service(other);
    };
    if (joins_a_node(link.a, link.b) || joins_a_node(link.b, link.a)) {
      nodes_down = true;
    } else {
      others_down.push_back(id);
    }
  }
  std::list<Prospect> prospects;
  if (nodes_down || !others_down.empty()) prospects.emplace_back(plant, Paths(plant), trees);
  if (nodes_down && !others_down.empty()) {
    Paths partly(plant);
    for (const LinkId id : others_down) partly.set_link_up(id, false);
    prospects.emplace_back(plant, std::move(partly), trees);
  }
  return prospects;
}

}  // namespace fabric
