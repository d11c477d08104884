// What is wrong with a plant that loads.
#pragma once

#include <string>
#include <vector>

#include "plant/plant.h"

namespace fabric {

struct Finding {
  enum class Kind : std::uint8_t {
    cut_off,       // a process has no links that lead to a replica
    first_route,   // admission would refuse a destination's first route
    no_path,       // between a node with flows and a node with destinations
    link_offset,   // a destination can play none of the sources that fit it
    real_link,     // one between hosts has faults injected, or states no capacity
    single_point,  // one router, link or replica whose loss interrupts something
    reach,         // a destination is too tight for some sources, which is no mistake
    lip_sync,      // what foreign senders must give, for their sound to play beside a picture
  };

  Kind kind = Kind::cut_off;
  std::string message;
};

// Paths are examined for each pair of nodes, with a sample of each node's flows that includes every distinct
// `via`. Reach is worked out for every source. Findings that share a cause are given once.
std::vector<Finding> check_plant(const Plant& plant);

}  // namespace fabric
