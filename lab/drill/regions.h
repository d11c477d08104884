// A drill of a plant with regions: each has its own traffic and its own judge, and they share the faults.
#pragma once

#include "lab/drill/run.h"

namespace fabric::lab {

// The report has each region's own under `regions`. Its other figures are their sums, or the worst of them.
boost::json::object run_regions_drill(std::span<const Plant> regions, const Drill& drill,
                                      std::optional<RealOptions> real = {});

}  // namespace fabric::lab
