#include "node/edge/creep.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "node/edge/times.h"

namespace fabric::edge {
namespace {

constexpr int kPeriodsKept = 32;
constexpr int kRoughOneIn = 5;  // a step makes two periods uneven, and rounding to 1 ms most of them

}  // namespace

std::int64_t Creep::follow(std::int64_t off) {
  judge_period(off - std::exchange(off_, off));
  // One tick may be rounding, so it is followed only the way that the phase is already going.
  if (rough_ || off == 0 || (std::abs(off) != kExactTicks && off != heading_)) return 0;
  const std::int64_t ticks = off * heading_ > 0 ? off : off / kExactTicks;
  settle(ticks);
  off_ = off - ticks;
  return ticks;
}

void Creep::settle(std::int64_t moved) {
  off_ = 0;
  heading_ = static_cast<int>(std::clamp<std::int64_t>(moved, -1, 1));
}

void Creep::judge_period(std::int64_t excess) {
  const bool is_uneven = std::abs(excess - std::exchange(excess_, excess)) > kExactTicks;
  uneven_ = uneven_ << 1U | (is_uneven ? 1U : 0U);
  periods_ = std::min(periods_ + 1, kPeriodsKept);
  rough_ = rough_ ? uneven_ != 0 : std::popcount(uneven_) * kRoughOneIn > periods_;
}

}  // namespace fabric::edge
