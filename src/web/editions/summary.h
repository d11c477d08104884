// What differs between two editions, by name.
#pragma once

#include "plant/plant.h"

namespace fabric::editions {

struct Difference {
  std::string_view change;  // "add", "remove", "replace", "relabel", "retune" or "retime"
  std::string_view kind;    // "router", "node", "link", "source" or "destination"
  std::string name;
  std::string detail = {};  // of one that is retimed
};

std::vector<Difference> differences(const Plant& before, const Plant& after);

// For the history: "add 2 sources, remove 1 link".
std::string summarise(const std::vector<Difference>& differences);

}  // namespace fabric::editions
