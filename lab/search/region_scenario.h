#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

// These seeds draw regions, and nothing else.
inline constexpr std::uint64_t kFirstRegionSeed = 9'000'000'000'000;
inline constexpr std::uint64_t kEndOfRegionSeeds = 10'000'000'000'000;

Scenario make_region_scenario(std::uint64_t seed);

}  // namespace fabric::lab
