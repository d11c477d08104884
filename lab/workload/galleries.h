// The traffic of galleries that each work one venue at a time: see WorkloadSpec::galleries.
#pragma once

#include "lab/workload/workload.h"

namespace fabric::lab {

std::vector<TimedSalvo> make_gallery_workload(const Plant& plant, const WorkloadSpec& spec, Nanos length,
                                              std::uint64_t seed);

}  // namespace fabric::lab
