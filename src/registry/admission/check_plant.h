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
    link_offset,   // a route between two such nodes would be refused as too slow
    single_point,  // one router, link or replica whose loss interrupts something
  };

  Kind kind = Kind::cut_off;
  std::string message;
};

// Paths are examined for each pair of nodes, with a sample of each node's flows that includes every distinct
// lag and `via`. Findings that share a cause are given once.
std::vector<Finding> check_plant(const Plant& plant);

}  // namespace fabric
