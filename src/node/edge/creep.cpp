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
constexpr double kPicturesInTrend = 64;
constexpr double kLeastNoise = 0.5;  // ticks
constexpr double kSureOfSlope = 5;   // standard errors
constexpr double kTicksTimed = 64;
constexpr double kOverdueTicks = 3;  // a creep that is so far behind its pace has stopped

constexpr std::int64_t kLeastInterval = 1000;  // samples, so a thousand parts in a million
constexpr int kSureOfCreep = 4;                // jumps
constexpr std::int64_t kLargestWobble = 48;
constexpr std::int64_t kPartsOfASample = 8;

int way_of(std::int64_t ticks) { return static_cast<int>(std::clamp<std::int64_t>(ticks, -1, 1)); }

}  // namespace

// It starts afresh where the pace changes.
void Trend::add(double off) {
  misfit_ += (off - fitted() - misfit_) / kPicturesInMean;
  if (count_ > 2 * kPicturesInMean && std::abs(misfit_) > 1.4 * noise()) *this = {};
  constexpr double kKept = 1 - 1 / kPicturesInTrend;
  const double time = -mean_time_;
  const double excess = off - mean_off_;
  count_ = count_ * kKept + 1;
  mean_time_ += time / count_;
  mean_off_ += excess / count_;
  times_ = times_ * kKept - time * mean_time_;
  offs_ = offs_ * kKept + excess * (off - mean_off_);
  products_ = products_ * kKept + time * (off - mean_off_);
}

double Trend::noise() const {
  return std::sqrt(
      std::max((offs_ - slope() * products_) / std::max(count_ - 2, 1.0), kLeastNoise * kLeastNoise));
}

std::optional<double> Trend::now() const {
  const bool is_sure =
      count_ > kPicturesInMean && std::abs(slope()) * std::sqrt(times_) > kSureOfSlope * noise();
  return is_sure ? std::optional(fitted()) : std::nullopt;
}

std::int64_t Creep::follow(std::int64_t off, std::int64_t frames, bool whole_periods) {
  frames_still_ += static_cast<double>(frames);
  trend_.pass(static_cast<double>(frames));
  // It creeps on through an outage.
  if (frames > 1 && !rough_ && off * heading_ > 0 && std::abs(due()) >= 1 &&
      std::abs(static_cast<double>(off - off_) - due()) <= kExactTicks + std::abs(due()) / 8) {
    note_move(off - off_);
    retreat_ = 0;
    return off - off_;
  }
  const std::int64_t excess = off - std::exchange(off_, off);
  judge_period(excess);
  judge_noise(excess, whole_periods);
  if (std::abs(off) <= kNoisyTicks) trend_.add(static_cast<double>(off));
  // A leap of a phase that has been still may be the first sign of noise, so the next picture decides.
  if (rough_ || (heading_ == 0 && std::abs(excess) >= kExactTicks)) return 0;
  const std::int64_t ticks = noisy_left_ > 0 ? follow_mean(off) : follow_each(off);
  note_move(ticks);
  off_ -= ticks;
  if (std::abs(off_) <= tolerance() && std::abs(due()) > kOverdueTicks) ticks_timed_ = frames_timed_ = 0;
  return ticks;
}

void Creep::note_move(std::int64_t ticks) {
  if (ticks == 0) return;
  trend_.lower(static_cast<double>(ticks));
  const double frames = std::exchange(frames_still_, 0);
  if (std::exchange(heading_, way_of(ticks)) != way_of(ticks)) {
    ticks_timed_ = frames_timed_ = 0;
    return;
  }
  if (std::exchange(has_stepped_, false) && frames_timed_ > 0) {
    missed_last_ = std::clamp(frames * ticks_timed_ / frames_timed_ - static_cast<double>(ticks), -1.0, 1.0);
    return;
  }
  const double kept = std::abs(ticks_timed_) < kTicksTimed ? 1 : 0.5;
  ticks_timed_ = ticks_timed_ * kept + static_cast<double>(ticks);
  frames_timed_ = frames_timed_ * kept + frames;
}

// It last crossed a tick somewhere in the period before the picture that showed it.
double Creep::due() const {
  return frames_timed_ > 0 ? (frames_still_ + 0.5) * ticks_timed_ / frames_timed_ : 0;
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
  const std::optional<double> fitted = trend_.now();
  if (fitted ? std::abs(*fitted) < 1 : std::abs(mean_) <= kExactTicks) return 0;
  const int tick = fitted.value_or(mean_) > 0 ? 1 : -1;
  mean_ -= tick;
  return tick;
}

std::int64_t Creep::tolerance() const { return noisy_left_ > 0 && !rough_ ? kNoisyTicks : kExactTicks; }

void Creep::settle(std::int64_t moved) {
  off_ = 0;
  mean_ = 0;
  heading_ = way_of(moved);
  frames_still_ = 0;
  trend_ = {};
}

// The part of a tick that is left over still counts toward the next, or it would be lost at every step.
std::int64_t Creep::settle_step() {
  const double ticks = std::trunc(due());
  off_ = 0;
  mean_ = 0;
  if (ticks != 0) frames_still_ -= ticks * frames_timed_ / ticks_timed_;
  if (ticks_timed_ == 0) heading_ = 0;
  has_stepped_ = ticks_timed_ != 0;
  missed_before_ += std::exchange(missed_last_, 0);
  const double made_up = std::round(missed_before_);
  missed_before_ -= made_up;
  trend_.lower(ticks + made_up);
  return std::llround(ticks + made_up);
}

void Creep::confirm_step() {
  has_stepped_ = false;
  missed_last_ = 0;
}

// Where periods are not whole, the grid is rounded down too, and a later phase shows half a tick too soon.
double Creep::part_of_a_tick(bool whole_periods) const {
  const std::optional<double> fitted = noisy_left_ > 0 && !rough_ ? trend_.now() : std::nullopt;
  if (fitted) return std::clamp(*fitted, -1.0, 1.0) - (whole_periods ? 0 : 0.25);
  if (rough_ || noisy_left_ > 0 || ticks_timed_ * heading_ <= 0) return 0;
  return std::clamp(due(), -1.0, 1.0) - heading_ * (heading_ > 0 && !whole_periods ? 1 : 0.5);
}

// A creep may turn round, but only noise does so twice in quick succession.
void Creep::judge_noise(std::int64_t excess, bool whole_periods) {
  turn_left_ = std::max(turn_left_ - 1, 0);
  noisy_left_ = std::max(noisy_left_ - 1, 0);
  if (std::abs(excess) > kNoisyTicks) {
    retreat_ = 0;
    return;
  }
  retreat_ += excess;
  if (retreat_ * way_ > 0) retreat_ = 0;
  // Where a period is not whole, rounding alone takes timestamps back by a tick.
  if (std::abs(retreat_) <= (whole_periods ? 0 : 1)) return;
  if (turn_left_ > 0) noisy_left_ = kNoiseLasts;
  if (way_ != 0) turn_left_ = kTurnLasts;
  way_ = way_of(std::exchange(retreat_, 0));
}

// Rounding and noise go to and fro. So steps that keep one way, with even periods between, count as one.
void Creep::judge_period(std::int64_t excess) {
  const bool is_odd = std::abs(excess) > kNoisyTicks;
  const bool was_odd = std::abs(excess_) > kNoisyTicks;
  if (is_odd) steps_on_ = std::exchange(odd_way_, way_of(excess)) == way_of(excess) && !was_odd && !rough_;
  const bool is_excused = steps_on_ && (is_odd || was_odd);
  const bool is_uneven = std::abs(excess - std::exchange(excess_, excess)) > kNoisyTicks && !is_excused;
  uneven_ = uneven_ << 1U | (is_uneven ? 1U : 0U);
  periods_ = std::min(periods_ + 1, kPeriodsKept);
  rough_ = rough_ ? uneven_ != 0 : std::popcount(uneven_) * kRoughOneIn > periods_;
}

bool SoundCreep::explains(std::int64_t jump, std::int64_t advance) const {
  if (jump * heading_ > 0)
    return since_ + advance >= kLeastInterval && std::abs(jump) <= 1 + (advance + advance / 8) / interval_;
  return jump != 0 && jump == 2 * lean_ && leant_for_ >= kLeastInterval && calm_for_ >= kSampleRate;
}

void SoundCreep::follow(std::int64_t jump, std::int64_t advance, bool crept) {
  since_ += advance;
  leant_for_ += advance;
  calm_for_ += advance;
  run_for_ += advance;
  if (!crept) {
    if (std::abs(jump) == 1 && std::exchange(lean_, jump) != jump) leant_for_ = 0;
    upright_for_ = jump == 0 ? upright_for_ + advance : 0;
    if (upright_for_ >= kLeastInterval) lean_ = 0;
    return;
  }
  if (jump * heading_ > 0 && advance >= kLeastInterval) {  // a gap hides when it jumped
    since_ = std::clamp<std::int64_t>(since_ - std::abs(jump) * interval_, 0, std::min(advance, interval_));
  } else {
    interval_ = jump * heading_ > 0 ? since_ : leant_for_;
    since_ = 0;
  }
  run_ = jump * heading_ > 0 ? std::min(run_ + 1, kSureOfCreep) : 1;
  is_proven_ = is_proven_ || (run_ == kSureOfCreep && run_for_ >= kSampleRate);
  heading_ = way_of(jump);
  lean_ = 0;
}

// Timestamps that wobble must be taken off both ways, so no part of them may pass for a creep.
void SoundCreep::note_step(std::int64_t jump) {
  run_for_ = run_ = 0;
  if (std::abs(jump) <= kLargestWobble) wobbled_ += jump;
  if (jump == 2 * std::exchange(lean_, 0)) return;
  if (std::exchange(calm_for_, 0) < kSampleRate) heading_ = 0;
}

std::int64_t SoundCreep::unbelieved(std::int64_t samples) const {
  if (is_proven_ || samples * wobbled_ >= 0) return 0;
  return -std::clamp(wobbled_, -std::abs(samples), std::abs(samples));
}

// Timestamps are rounded down, so they jump as the truth passes a whole sample.
Phase SoundCreep::phase(std::int64_t samples) const {
  if (const std::int64_t wobble = unbelieved(samples); wobble != 0) {
    samples -= wobble;
    if (samples == 0) return {};
  }
  const std::int64_t along = std::min(since_, interval_) * kPartsOfASample / interval_;
  const std::int64_t parts = (samples + (heading_ < 0 ? 1 : 0)) * kPartsOfASample + heading_ * along;
  return {.likeliest = Nanos{scale_floor(parts, kNanosPerSecond, kPartsOfASample * kSampleRate)},
          .less = lean_ < 0 ? kOneSample : 0ns,
          .more = lean_ > 0 ? kOneSample * 3 / 2 : 0ns};
}

}  // namespace fabric::edge
