// A salvo waits only for the quicker of each destination's twins. See docs/twins.md.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/plan.h"

namespace fabric::registry {

// Such a salvo is never given a frame by forecast: a twin cuts without its media, in the trust that the other
// has been seen to hold it.
bool has_twins(const Plant& plant, const Plan& plan);

// Whether each of these destinations of a node has another node for which `will_do` holds.
bool has_stand_ins(const Plant& plant, ProcessId node, std::span<const DestinationId> destinations,
                   const auto& will_do) {
  return std::ranges::all_of(destinations, [&](DestinationId id) {
    const Destination& destination = plant.destinations[id];
    return destination.twin && will_do(destination.other_than(node));
  });
}

// Leaves only the nodes that some route cannot do without. `asked` says which routes count.
void drop_covered(const Plant& plant, const SalvoRequest& request, const std::vector<bool>& asked,
                  std::set<ProcessId>& unready);

}  // namespace fabric::registry
