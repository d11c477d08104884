#pragma once

#include "base/media/mark.h"
#include "control/timeline.h"

namespace fabric {

// What a node says of one destination's latest frame.
struct Observation {
  Flows active;
  Mark mark = Mark::no_routes_yet;  // of the first routed level that has one
  std::uint8_t marked_level = 0;
  Alignment alignment = Alignment::none;
  Protection protection = Protection::none;

  bool operator==(const Observation&) const = default;
};

}  // namespace fabric
