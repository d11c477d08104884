// Places pictures whose timestamps are rounded to the nearest millisecond, as a file's are.
#pragma once

#include <algorithm>

#include "node/edge/times.h"

namespace fabric::edge {

// At 29.97 or 59.94 frames/s the rounding takes thirty values or more in a second, which span nearly a
// millisecond. So the pictures' true phase lies in the middle of their timestamps' leads over their count.
struct RoundedStamps {
  Nanos least{0};
  Nanos most{0};

  // A file's first picture is at 0, which needs no rounding.
  static RoundedStamps from(std::uint32_t first_timestamp) {
    return first_timestamp == 0 ? RoundedStamps{-kRounding / 2, kRounding / 2} : RoundedStamps{};
  }

  // Returns whether rounding still explains them all. One of its values is at one end of the millisecond or
  // the other, so leads that come to span all of it have drifted.
  bool add(Nanos count, Nanos lead) {
    const Nanos widest = std::max<Nanos>(most - least + 1us, kRounding - 1us);
    least = std::min(least, lead);
    most = std::max(most, lead);
    return (count + lead) % kRounding == 0ns && most - least < widest;
  }

  Nanos phase() const { return (least + most) / 2; }
  bool is_within_a_sample() const { return (kRounding - (most - least)) / 2 < 17us; }
};

}  // namespace fabric::edge
