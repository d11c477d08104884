// A link's first round trip, against which every later one counts.
#pragma once

#include <optional>

#include "clock/estimate.h"

namespace fabric::clock {

// How a path has changed since it was last as symmetric as declared, in nanoseconds.
struct PathChange {
  double in = 0;  // as seen, of each way
  double out = 0;
  double unseen_fall = 0;    // of the round trip, which may have been all in either way
  double lowest = 0;         // that the round trip has been
  bool may_mislead = false;  // a step or an unseen growth may be what makes a way seem shorter
  double swung = 0;          // the way out less the way in, of changes that were taken for steps
  bool in_part = false;      // some change was not seen, or not by itself

  double known() const { return in + out - unseen_fall; }
  bool operator==(const PathChange&) const = default;
};

// The round trips at which a link was as symmetric as declared, as one end measures them.
struct FirstTrip {
  std::optional<RoundTrip> now;   // moved along with each change of path that was alike both ways
  std::optional<RoundTrip> home;  // what it was before the first of those
  std::uint8_t survey = 0;        // counts the times that it was measured afresh on request, and wraps
  PathChange since{};             // from `now`

  // For an end that has lost its own: it is of a path that is as short both ways as the shorter has become.
  std::optional<RoundTrip> to_tell() const {
    if (!now || since.may_mislead) return now;
    return RoundTrip{now->value + 2 * std::min({since.in, since.out, 0.0}), now->doubt};
  }

  bool supersedes(const FirstTrip& other) const {
    return now && (!other.now || static_cast<std::int8_t>(survey - other.survey) > 0);
  }
};

}  // namespace fabric::clock
