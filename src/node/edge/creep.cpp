#include "node/edge/creep.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "node/edge/times.h"

namespace fabric::edge {
namespace {

constexpr int kPeriodsKept = 32;
constexpr int kRoughOneIn = 5;     // a step makes two periods uneven, and rounding to 1 ms most of them
constexpr int kTurnLasts = 64;     // periods
constexpr int kNoiseLasts = 1024;  // periods, since slight noise shows only now and then
constexpr double kPicturesInMean = 4;
constexpr std::int64_t kNoisyTicks = 3 * kExactTicks;  // the mean's leeway, its lag, and the noise

int way_of(std::int64_t ticks) { return static_cast<int>(std::clamp<std::int64_t>(ticks, -1, 1)); }

}  // namespace

std::int64_t Creep::follow(std::int64_t off, bool whole_periods) {
  const std::int64_t excess = off - std::exchange(off_, off);
  judge_period(excess);
  judge_noise(excess, whole_periods);
  // A leap of a phase that has been still may be the first sign of noise, so the next picture decides.
  if (rough_ || (heading_ == 0 && std::abs(excess) >= kExactTicks)) return 0;
  const std::int64_t ticks = noisy_left_ > 0 ? follow_mean(off) : follow_each(off);
  if (ticks != 0) heading_ = way_of(ticks);
  off_ -= ticks;
  return ticks;
}

// One tick may be rounding, so it is followed only the way that the phase is already going.
std::int64_t Creep::follow_each(std::int64_t off) const {
  if (std::abs(off) != kExactTicks && off != heading_) return 0;
  return off * heading_ > 0 ? off : off / kExactTicks;
}

// To follow each noisy timestamp would drop and repeat samples to and fro.
std::int64_t Creep::follow_mean(std::int64_t off) {
  if (std::abs(off) > kNoisyTicks) return 0;
  mean_ += (static_cast<double>(off) - mean_) / kPicturesInMean;
  if (std::abs(mean_) <= kExactTicks) return 0;
  const int tick = mean_ > 0 ? 1 : -1;
  mean_ -= tick;
  return tick;
}

std::int64_t Creep::tolerance() const { return noisy_left_ > 0 && !rough_ ? kNoisyTicks : kExactTicks; }

void Creep::settle(std::int64_t moved) {
  off_ = 0;
  mean_ = 0;
  heading_ = way_of(moved);
}

// A creep may turn round, but only noise does so twice in quick succession.
void Creep::judge_noise(std::int64_t excess, bool whole_periods) {
  turn_left_ = std::max(turn_left_ - 1, 0);
  noisy_left_ = std::max(noisy_left_ - 1, 0);
  if (std::abs(excess) > kNoisyTicks) return;
  retreat_ += excess;
  if (retreat_ * way_ > 0) retreat_ = 0;
  // Where a period is not whole, rounding alone takes timestamps back by a tick.
  if (std::abs(retreat_) <= (whole_periods ? 0 : 1)) return;
  if (turn_left_ > 0) noisy_left_ = kNoiseLasts;
  if (way_ != 0) turn_left_ = kTurnLasts;
  way_ = way_of(std::exchange(retreat_, 0));
}

void Creep::judge_period(std::int64_t excess) {
  const bool is_uneven = std::abs(excess - std::exchange(excess_, excess)) > kExactTicks;
  uneven_ = uneven_ << 1U | (is_uneven ? 1U : 0U);
  periods_ = std::min(periods_ + 1, kPeriodsKept);
  rough_ = rough_ ? uneven_ != 0 : std::popcount(uneven_) * kRoughOneIn > periods_;
}

}  // namespace fabric::edge
