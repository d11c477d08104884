// The traffic of a network's master control, which cuts its stations between feeds. See WorkloadSpec.
#pragma once

#include "lab/workload/workload.h"

namespace fabric::lab {

std::vector<TimedSalvo> make_station_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                              std::uint64_t seed);

}  // namespace fabric::lab
