#include "registry/migration/frozen/miss_cause.h"

#include <fmt/format.h>

namespace fabric::frozen {

std::string_view cause_of_miss(const pb::AmendEntry& entry, int rescheduled) {
  if (rescheduled >= entry.cause_of_size() ||
      std::cmp_greater_equal(entry.cause_of(rescheduled), entry.causes_size()))
    return {};
  return entry.causes(static_cast<int>(entry.cause_of(rescheduled)));
}

}  // namespace fabric::frozen
