// Where a stream may be joined in order: see mesh/forwarder_catch_up.cpp.
#pragma once

#include <algorithm>

#include "plant/plant.h"

namespace fabric {

// Whether all that may play what is sent to `receiver` has one long link offset. A stream that comes in order
// for one output would be too late for another with a shorter offset, and a short one is no long wait anyway.
inline bool has_one_long_offset(const Plant& plant, ProcessId receiver) {
  constexpr Nanos kLong = 200ms;
  std::optional<Nanos> offset;
  const auto is_alike = [&](const Destination& each) {
    return each.link_offset >= kLong &&
           std::exchange(offset, each.link_offset).value_or(each.link_offset) == each.link_offset;
  };
  const Process& process = plant.processes[receiver];
  if (process.role != Role::node) return std::ranges::all_of(plant.destinations, is_alike);
  return std::ranges::all_of(process.destinations,
                             [&](DestinationId id) { return is_alike(plant.destinations[id]); });
}

}  // namespace fabric
