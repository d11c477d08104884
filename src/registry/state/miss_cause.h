// Says which step of a missed take was late, where, and by how much.
#pragma once

#include "plant/plant.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

inline constexpr std::string_view kNodeIsBehind = "its node has not taken up the last change to the plant";

// Such as: its entry reached "wall" 3.2 ms too late.
std::string describe_miss(const Plant& plant, ProcessId node, const pb::Miss& miss);

// Of one of an entry's rescheduled takes. Empty if it had not missed.
std::string_view cause_of_miss(const pb::AmendEntry& entry, int rescheduled);

}  // namespace fabric::registry
