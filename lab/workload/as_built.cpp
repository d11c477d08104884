#include "lab/workload/as_built.h"

#include <algorithm>

namespace fabric::lab {
namespace {

// The manual's rule: a clock that is unsure by over 4 ms leans, and from 8 ms by all of its doubt.
Nanos lean_across(Nanos doubt) { return std::clamp<Nanos>(2 * (doubt - 4ms), 0ns, doubt); }

}  // namespace

// A link that is longer than its file allows may have all of that one way, as may one that states no
// asymmetry.
Plant as_built(Plant plant) {
  for (Link& link : plant.links) {
    const Nanos hidden = link.injected.hidden_delay;
    if (hidden == 0ns) continue;
    const Nanos there = link.injected.a_to_b.delay + hidden;
    const Nanos back = link.injected.b_to_a.delay + hidden;
    if (there + back > link.a_to_b.steady + link.b_to_a.steady) link.asymmetry_stated = false;
    const Nanos lean = lean_across(link.asymmetry_stated ? link.max_asymmetry / 2 : hidden);
    link.a_to_b.steady = std::max(link.a_to_b.steady, there) + lean;
    link.b_to_a.steady = std::max(link.b_to_a.steady, back) + lean;
  }
  return plant;
}

}  // namespace fabric::lab
