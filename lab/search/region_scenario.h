#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

inline constexpr std::uint64_t kFirstRegionSeed = 9'000'000'000'000;  // every seed from here on draws regions

Scenario make_region_scenario(std::uint64_t seed);

}  // namespace fabric::lab
