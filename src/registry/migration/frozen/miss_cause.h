// Says which step of a missed take was late, where, and by how much.
#pragma once

#include "base/io/ids.h"
#include "registry/migration/frozen/stored.pb.h"

namespace fabric::frozen {

inline constexpr std::string_view kNodeIsBehind = "its node has not taken up the last change to the plant";

// Of one of an entry's rescheduled takes. Empty if it had not missed.
std::string_view cause_of_miss(const pb::AmendEntry& entry, int rescheduled);

}  // namespace fabric::frozen
