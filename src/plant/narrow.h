// Which links are too narrow to carry anything twice.
#pragma once

#include "plant/backfill.h"

namespace fabric {

// Whether a few sources like that flow's would fill a link.
inline bool is_narrow(const Plant& plant, FlowId flow, std::int64_t capacity) {
  return backfill::comes_in_order(plant, flow, capacity, capacity);
}

}  // namespace fabric
