#include "lab/judge/as_built.h"

#include <algorithm>

#include "clock/expected_leans.h"

namespace fabric::lab {

// A link that is longer than its file allows may have all of that one way, whatever asymmetry it states.
Plant as_built(Plant plant) {
  for (Link& link : plant.links) {
    const Nanos there = link.injected.a_to_b.delay + link.injected.hidden_delay;
    const Nanos back = link.injected.b_to_a.delay + link.injected.hidden_delay;
    if (there + back <= link.a_to_b.steady + link.b_to_a.steady) continue;
    link.asymmetry_stated = false;
    link.a_to_b.steady = there;
    link.b_to_a.steady = back;
  }
  return plant;
}

Paths paths_as_built(const Plant& plant) {
  const auto hides = [](const Link& link) { return link.injected.hidden_delay > 0ns; };
  return std::ranges::any_of(plant.links, hides) ? clock::paths_with_expected_leans(plant) : Paths(plant);
}

}  // namespace fabric::lab
