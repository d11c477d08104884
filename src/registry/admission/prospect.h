// The flows' trees as they will be once links that are down have come back. Silence frees no capacity.
#pragma once

#include <list>

#include "registry/admission/trees.h"

namespace fabric {

struct Prospect {
  Prospect(const Plant& plant, Paths mended, const FlowTrees& now)
      : paths(std::move(mended)), trees(plant, paths) {
    trees.add_all_of(now);
  }

  Paths paths;
  FlowTrees trees;
};

// With the nodes back, and each choice of the routers and links that are down: all choices among four, and
// past that the whole plant and the smallest choices that draw flows. Empty if no link that could carry media
// is down or overbooked.
std::list<Prospect> prospects_of(const Plant& plant, const Paths& paths, const FlowTrees& trees);

}  // namespace fabric
