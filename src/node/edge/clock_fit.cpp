#include "node/edge/clock_fit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/hand_over_state.pb.h"

namespace fabric::edge {
namespace {

// Rounding alone moves a timestamp by a sample, or by two ticks of a picture.
constexpr double kRoundingMoves = 25;
constexpr double kLeastGate = 27;
constexpr double kLeastLag = 9;  // jitter that never leaps leaves less in the mean misfit

constexpr double kWorstCrystal = 100;
constexpr double kWildestRate = 5000;  // so a fresh line follows a slew of 1%
constexpr double kWander = 1e-3;  // the variance that a rate gains in a second: 10 ppb/s for some seconds
constexpr double kGateSigmas = 5;
constexpr double kBoundSigmas = 3.5;
constexpr double kMostLagByChance =
    1.25;  // times the noise: 7 sigmas of `lag_`, so it mutes no steady sender

// Noise that sets in may be a run of steps, so the line is kept clear of it for this long.
constexpr double kLongestRun = 3;
constexpr std::size_t kMostWords = 128;  // more than the longest input buffer holds
constexpr double kLongestPeriod = 0.045;
constexpr double kSurePhase = 2;

double micros(Nanos time) { return std::chrono::duration<double, std::micro>(time).count(); }
Nanos of_micros(double time) { return Nanos{std::llround(time * 1000)}; }

}  // namespace

ClockFit::Line ClockFit::Line::ahead(double then) const {
  const double time = then - count;
  return {then,
          at(then),
          rate,
          phase_variance + time * (2 * covariance + time * rate_variance) +
              kWander * std::abs(time * time * time) / 3,
          covariance + time * rate_variance + kWander * time * std::abs(time) / 2,
          rate_variance + kWander * std::abs(time)};
}

void ClockFit::Line::add(double then, double lead, double variance) {
  *this = ahead(then);
  const double both = phase_variance + variance;
  const double misfit = lead - phase;
  phase += misfit * phase_variance / both;
  rate += misfit * covariance / both;
  rate_variance -= covariance * covariance / both;
  covariance *= variance / both;
  phase_variance *= variance / both;
}

ClockFit::ClockFit(Nanos tick, Nanos phase, int errors_last)
    : tick_(micros(tick)),
      errors_last_(errors_last),
      still_phase_(micros(phase)),
      line_{.phase = still_phase_,
            .phase_variance = tick_ * tick_,
            .rate_variance = kWorstCrystal * kWorstCrystal} {}

// Noise changes most timestamps, and a step or a stray changes one or two. So this is the change that over a
// quarter of the last ones have reached, which for any usual noise is about 1.5 standard deviations.
void ClockFit::measure_scatter(double count, double lead) {
  const auto before = std::exchange(last_, Point{count, lead});
  if (!before) return;
  const double crept = (break_ ? break_->fresh : line_).rate * (count - before->count);
  const double change = std::abs(lead - before->lead - crept);
  changes_[changes_seen_++ % changes_.size()] = change;
  auto sorted = changes_;
  const auto seen = static_cast<std::ptrdiff_t>(std::min(changes_seen_, changes_.size()));
  const auto chosen = sorted.begin() + seen * 7 / 10;
  std::nth_element(sorted.begin(), chosen, sorted.begin() + seen);
  scatter_ = *chosen;
}

bool ClockFit::is_smooth() const {
  const auto over = [&](double size) {
    return std::ranges::count_if(changes_, [&](double each) { return each > size; });
  };
  // A fast creep is often rounded, but always its own way, so each of those changes is under a tick.
  return over(kRoundingMoves) == 0 && (over(kRoundingMoves / 2) <= 2 || over(tick_ * 0.9) == 0);
}

// Slight noise does not change every timestamp, but shows in their misfits.
bool ClockFit::is_noisy() const {
  return scatter_ > kRoundingMoves || (scatter_ > tick_ / 2 && squares_ > kRoundingMoves * kRoundingMoves);
}

double ClockFit::variance() const {
  const double most = rests_on_noise_ ? squares_ : std::min(squares_, 4 * scatter_ * scatter_);
  const double noise = std::max(most, scatter_ * scatter_ / 4);
  return tick_ * tick_ / 12 + noise * errors_last_;
}

double ClockFit::gate(const Line& line, double count) const {
  const double measured = scatter_ > 0.75 * tick_ ? std::min(std::sqrt(squares_), 2 * scatter_) : 0;
  const double noise = std::max(scatter_ / 1.5, measured);
  return std::max(kLeastGate, kGateSigmas * noise) + 2 * std::sqrt(line.ahead(count).phase_variance);
}

std::optional<Nanos> ClockFit::add(Nanos count, Nanos lead, Nanos holds) {
  const double then = seconds(count);
  const double found = micros(lead);
  const bool was_even = changes_seen_ >= changes_.size() && std::ranges::max(changes_) < tick_ * 0.9;
  measure_scatter(then, found);
  // The first was as noisy as the second now shows.
  if (changes_seen_ == 1) line_.phase_variance += scatter_ * scatter_;
  const double misfit = found - line_.at(then);
  // Even timestamps that leave the line with no leap have changed their rate.
  const double beyond = std::abs(misfit) - 2 * scatter_;
  const int way = beyond <= tick_ - kSurePhase * 2 ? 0 : misfit > 0 ? 1 : -1;
  strayed_for_ = way * strayed_for_ > 0 ? strayed_for_ + way : way;
  const bool has_left = beyond > 1.3 * tick_ && std::abs(strayed_for_) > 1;
  // The rounding of a fast creep hides that in any one of them, but not in their mean.
  const bool lags = std::abs(misfit_) > std::max(kLeastLag, 0.6 * tick_);
  // A smaller lag, with one more rounding, would otherwise be a break.
  const bool tips =
      std::abs(misfit) > gate(line_, then) && std::abs(misfit_) > 0.4 * tick_ && misfit * misfit_ > 0;
  const bool has_turned = has_left || lags || std::abs(strayed_for_) >= 5 || tips;
  if (has_turned && !break_ && is_smooth() && std::abs(misfit) < 1.5 * kLeastGate &&
      (!rests_on_noise_ || changes_seen_ >= changes_.size())) {
    rests_on_noise_ = false;
    line_ = line_.ahead(then);
    line_.phase_variance += misfit * misfit;
    line_.rate_variance += std::pow(has_left ? kWorstCrystal : kWorstCrystal / 3, 2);
  }
  const double most = gate(line_, then);
  misfit_ += (std::clamp(misfit, -most, most) - misfit_) / 8;
  // A step that noise hides in any one timestamp shows in their mean.
  const bool is_off =
      std::abs(misfit) > most ||
      (was_even && then - line_.count < kLongestPeriod && std::ranges::max(changes_) > kRoundingMoves) ||
      (is_noisy() && std::abs(misfit_) > kLeastGate + most / 3);
  if (break_ && break_->was_quiet && is_noisy() && then - break_->began < kLongestRun) {
    break_->fresh_points = 0;
    return follow_break(then, found, seconds(holds));
  }
  if (is_off) return follow_break(then, found, seconds(holds));
  // A step of about a sample ends its break by rounding, and the line must then be free to take it up.
  if (break_ && !rests_on_noise_ && std::abs(misfit) > tick_) line_.phase_variance += misfit * misfit;
  if (break_) misfit_ = 0;
  if (break_ && break_->points > 1) doubted_ = {break_->began, then};
  break_.reset();
  follow(then, found);
  return std::nullopt;
}

void ClockFit::follow(double count, double lead) {
  const double misfit = lead - line_.at(count);
  squares_ += (misfit * misfit - squares_) /
              static_cast<double>(std::clamp<std::size_t>(changes_seen_, 1, scatter_ > tick_ / 2 ? 32 : 6));
  lag_ += (misfit - lag_) / 16;
  rests_on_noise_ = is_noisy() || (rests_on_noise_ && line_.phase_variance > kSurePhase * kSurePhase);
  line_.add(count, lead, variance());
  std::erase_if(words_, [&](const Point& each) { return each.count < next_.from - kLongestPeriod; });
  if (!rests_on_noise_ && is_smooth() && words_.size() < kMostWords) words_.push_back({count, lead});
  off_still_ += (lead - still_phase_ - off_still_) / 4;
  has_crept_ = has_crept_ || is_noisy() || std::abs(off_still_) > 0.85 * tick_;
}

std::optional<Nanos> ClockFit::follow_break(double count, double lead, double holds) {
  if (!break_) break_ = {.began = count, .was_quiet = !is_noisy()};
  Break& open = *break_;
  ++open.points;
  open.has_leapt = open.has_leapt || rests_on_noise_ || std::ranges::max(changes_) > kRoundingMoves;
  open.leap = lead - line_.at(count);
  if (open.fresh_points == 0 || std::abs(lead - open.fresh.at(count)) > gate(open.fresh, count)) {
    open.fresh = {count, lead, line_.rate, variance(), 0, kWildestRate * kWildestRate};
    open.fresh_from = count;
    open.misfits = open.fresh_points = 0;
  } else {
    open.fresh.add(count, lead, variance());
  }
  open.misfits += open.leap;
  ++open.fresh_points;
  if (count - open.fresh_from < holds || open.fresh_points < 3 || next_.until < open.began)
    return std::nullopt;

  // So short a line knows its rate only roughly, so the old one stands unless it is plainly wrong.
  const double held = count - open.fresh_from;
  const double turn = std::abs(open.fresh.rate - line_.rate);
  const bool has_turned =
      turn > kGateSigmas * std::sqrt(open.fresh.rate_variance) && turn * held > 1.6 * tick_;
  double step = open.misfits / open.fresh_points;
  // Timestamps that left the line with no leap have not stepped, however little they have turned.
  if (has_turned || !open.has_leapt) {
    step = open.fresh.at(open.fresh_from) - line_.at(open.fresh_from);
    const double by_turning = 2 * kLeastGate + turn * (open.fresh_from - line_.count + kLongestPeriod);
    if (!open.has_leapt || std::abs(step) < by_turning) step = 0;
    line_ = open.fresh;
    has_crept_ = true;
  } else {
    line_ = line_.ahead(count);
    line_.phase += step;
    line_.phase_variance += variance() / open.fresh_points;
    still_phase_ += std::round(step / tick_) * tick_;
    if (!has_crept_) step = std::round(step / tick_) * tick_;
  }
  doubted_ = {open.began, open.fresh_from};
  misfit_ = 0;
  words_.clear();
  break_.reset();
  return of_micros(step);
}

void ClockFit::shift(Nanos by) {
  for (double* phase : {&still_phase_, &line_.phase}) *phase += micros(by);
  if (last_) last_->lead += micros(by);
  words_.clear();
  if (break_) break_->fresh.phase += micros(by);
}

// Timestamps are rounded down, by half a tick on the whole. An even one is its sender's word, and stands for
// the line where the rate has just changed.
Nanos ClockFit::phase_at(Nanos count) const {
  if (!has_crept_) return of_micros(still_phase_);
  const double then = seconds(count);
  double phase = line_.at(then) + tick_ / 2;
  const auto word = std::ranges::find_if(words_, [&](const Point& each) { return each.count > then - 1e-3; });
  if (word != words_.end() && word->count - then < kLongestPeriod) {
    const double lead = word->lead + line_.rate * (then - word->count);
    const double nearest = std::clamp(phase, lead, lead + tick_);
    phase = std::abs(phase - nearest) < tick_ / 4 ? nearest : lead + tick_ / 2;
  }
  return of_micros(phase);
}

// The variance holds only for a clock as steady as kWander says. The line lags behind any other, which shows
// as a mean misfit that noise would not leave.
Nanos ClockFit::bound() const {
  if (!rests_on_noise_) return 0ns;
  const double noise = std::sqrt(std::max(squares_ - lag_ * lag_, 0.0));
  const double lag = std::abs(lag_) > std::max(kLeastLag, kMostLagByChance * noise) ? std::abs(lag_) : 0;
  return of_micros(kBoundSigmas * std::sqrt(line_.phase_variance) + lag);
}

bool ClockFit::doubts() const {
  return (break_ && break_->began < next_.until) ||
         (doubted_ && doubted_->from < next_.until && next_.from < doubted_->until);
}

Nanos ClockFit::leap() const { return break_ ? of_micros(break_->leap) : 0ns; }

// The successor finds a break for itself.
void ClockFit::write_hand_over(pb::ClockFitHandOver& out) const {
  out.set_count(line_.count);
  out.set_phase(line_.phase);
  out.set_rate(line_.rate);
  out.set_phase_variance(line_.phase_variance);
  out.set_covariance(line_.covariance);
  out.set_rate_variance(line_.rate_variance);
  out.set_still_phase(still_phase_);
  out.set_has_crept(has_crept_);
  out.set_scatter(scatter_);
  out.set_squares(squares_);
  out.set_rests_on_noise(rests_on_noise_);
}

void ClockFit::inherit(const pb::ClockFitHandOver& old) {
  line_ = {old.count(), old.phase(), old.rate(), old.phase_variance(), old.covariance(), old.rate_variance()};
  still_phase_ = old.still_phase();
  has_crept_ = old.has_crept();
  changes_.fill(scatter_ = old.scatter());
  changes_seen_ = 32;
  squares_ = old.squares();
  rests_on_noise_ = old.rests_on_noise();
}

}  // namespace fabric::edge
