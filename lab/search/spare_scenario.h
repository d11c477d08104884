// Scenarios in which a venue's nodes gain a third router, and soon lose it again.
#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

Scenario make_spare_scenario(std::uint64_t seed);

}  // namespace fabric::lab
