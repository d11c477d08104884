// A link's first round trip, against which every later one counts.
#pragma once

#include <optional>

#include "clock/estimate.h"

namespace fabric::clock {

// The round trips at which a link was as symmetric as declared, as one end measures them.
struct FirstTrip {
  std::optional<RoundTrip> now;   // moved along with each change of path that was alike both ways
  std::optional<RoundTrip> home;  // what it was before the first of those
  std::uint8_t survey = 0;        // counts the times that it was measured afresh on request, and wraps

  bool supersedes(const FirstTrip& other) const {
    return now && (!other.now || static_cast<std::int8_t>(survey - other.survey) > 0);
  }
};

}  // namespace fabric::clock
