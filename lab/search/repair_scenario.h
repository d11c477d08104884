// Scenarios in which a node plays one source over a lossy link, while another of its sources is absent.
#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

Scenario make_repair_scenario(std::uint64_t seed);

}  // namespace fabric::lab
