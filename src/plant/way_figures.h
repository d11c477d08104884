// What a running plant measures of one direction of a link. The end that receives by it does the measuring.
#pragma once

#include "base/time/instant.h"

namespace fabric {

// All are zero for a clean link that is as the plant file states.
struct WayFigures {
  // Half of what its round trip has beyond the file's. Negative if the file is generous.
  Nanos deviation{0};

  // What this direction takes beyond the file's figure, by the clocks at its two ends. A clock's error
  // lengthens one hop by what it takes from the next, which may go negative. So a path's sum is just what its
  // media loses of the link offset.
  Nanos excess{0};

  Nanos jitter{
      0};  // from the quickest crossing to the slowest, as a rule, if that is more than the file states
  std::int32_t loss_ppm = 0;
  Nanos burst{0};  // how long a loss lasts on average; zero where losses come singly

  // In bits a second: what got through while more was sent than it could carry. Zero if it has met no limit.
  std::int64_t rate = 0;

  double loss() const { return loss_ppm * 1e-6; }

  auto operator<=>(const WayFigures&) const = default;
};

}  // namespace fabric
