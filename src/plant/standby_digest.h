// A standby list is admitted for one shape of the plant, and its digest says which. So a router can tell by
// itself, with no registry, whether the list still holds. The digest is the sum of these terms.
#pragma once

#include <algorithm>

#include "plant/paths.h"
#include "plant/seeded.h"

namespace fabric::standby_digest {

// One for each of the list's flows. These are even.
inline std::uint64_t of_flow(FlowId flow, Plane plane, const std::vector<Port>& path) {
  std::uint64_t digest = mix(flow, static_cast<std::uint64_t>(plane));
  for (const Port& port : path) digest = mix(digest, port.link);
  return digest << 1U;
}

// One for the links whose loss or return can move played flows onto the list's. A node's only link in a plane
// is not among them, so nodes may come and go. This is odd, so no digest is zero.
inline std::uint64_t of_links(const Plant& plant, const Paths& paths) {
  const auto has_no_other = [&](ProcessId end, LinkId id) {
    const auto is_another = [&](const Port& port) {
      const auto shares = [&](Plane plane) {
        return plant.links[id].planes.has(plane) && plant.links[port.link].planes.has(plane);
      };
      return port.link != id && plant.links[port.link].media && std::ranges::any_of(kPlanes, shares);
    };
    return plant.processes[end].role != Role::router &&
           std::ranges::none_of(plant.processes[end].ports, is_another);
  };
  std::uint64_t digest = 0;
  for (LinkId id = 0; id < plant.links.size(); ++id) {
    if (paths.carries_media(id) && !paths.is_for_control(id) && !has_no_other(plant.links[id].a, id) &&
        !has_no_other(plant.links[id].b, id))
      digest = mix(digest, id);
  }
  return digest | 1U;
}

}  // namespace fabric::standby_digest
