// Scenarios about clocks: two venues on links of any length, with audio broken away between them.
#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

// The search gives these one seed in six.
constexpr bool is_clock_seed(std::uint64_t seed) { return seed % 6 == 5; }

Scenario make_clock_scenario(std::uint64_t seed);

}  // namespace fabric::lab
