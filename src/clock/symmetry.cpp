#include "clock/symmetry.h"

#include <utility>

namespace fabric::clock {
namespace {

// A line that may be further out than this says too little of which way has changed.
constexpr double kSharpLine = 8000;

// Of two lines, the one is kept that would be the better after a spell of noise this long.
constexpr Nanos kNoisySpell = 6s;

}  // namespace

bool Symmetry::same(const RoundTrip& earlier, const RoundTrip& later) {
  const double growth = later.value - earlier.value;
  return growth <= later.doubt && -growth <= std::max(later.doubt, earlier.doubt);
}

void Symmetry::start_from(const FirstTrip& first) {
  first_ = first;
  apart_at_rest_.reset();
  forget_line();
}

void Symmetry::on_shift(const Reading& last, double by) {
  if (!std::exchange(changed_, true)) before_ = last;
  shift_ += by;
}

void Symmetry::on_jump(const Reading& last, double by_in, double by_out) {
  if (last.line.error > kSharpLine) return;
  account_for(last);
  was_down_ = false;
  before_ = last;
  before_->trip.value += by_in + by_out;
  before_->trip.doubt += kDelayDeadband;
  before_->line.value += to_nanos((by_out - by_in) / 2);
  on_seen_change(last, *before_);
  // Such a change is a jump only if a step came with it, and the course may take the two for one way's
  // growth.
  if (by_in == by_out) apart_at_rest_.reset();
  on_change();
}

void Symmetry::account_for(const Reading& reading) {
  if (std::exchange(changed_, false) && before_) {
    const Estimate<LocalTime> line = before_->line.moved_to(reading.line.at, wander_);
    on_seen_change(*before_, reading);
    // If it was only noise, the line from before it is still the best.
    const bool moved = to_double(abs(reading.line.value - line.value)) > line.error + reading.line.error ||
                       !same(before_->trip, reading.trip);
    if (moved) before_.reset();
  }
  shift_ = 0;
}

void Symmetry::remember(const Reading& reading) {
  // The last readings before a change may be of the noise that came with it.
  const LocalTime later = reading.line.at + kNoisySpell;
  if (!before_ ||
      reading.line.error_at(later, wander_) < before_->line.error_at(later, wander_) + kDelayDeadband / 8)
    before_ = reading;
}

// A change is measured only once, so that waits while a better reading would gain more than the wait loses.
double Symmetry::error_to_wait_for(LocalTime now) const {
  if (!changed_ || !before_ || shift_ != 0) return kSharpLine;
  return std::clamp(before_->line.error_at(now, wander_), kDelayDeadband, kSharpLine);
}

void Symmetry::add(const Reading& reading, bool level) {
  const RoundTrip& trip = reading.trip;
  if (!first_.now) first_.now = trip;
  // In noise, a round trip is the same as any other.
  if (reading.line.error <= error_to_wait_for(reading.line.at)) {
    account_for(reading);
    on_fall(trip);
    was_down_ = false;
    if (level) remember(reading);
    if (level && course_.is_at_rest(reading)) audit(reading);
  } else {
    changed_ = true;
  }
  if (first_.since == PathChange{} && same(*first_.now, trip) && trip.doubt < 0.75 * first_.now->doubt)
    first_.now = trip;
}

// The way out less the way in, where the course shows that the account has it wrong.
std::optional<double> Symmetry::apart_by_course() const {
  const std::optional<Course::Growth> growth = course_.growth();
  if (!growth || !apart_at_rest_) return std::nullopt;
  const double apart = *apart_at_rest_ + growth->out - growth->in;
  const double missed = apart - (first_.since.out - first_.since.in);
  return std::abs(missed) > kPlainChange + 2 * growth->error ? std::optional(apart) : std::nullopt;
}

// Enters what the account has missed or guessed wrongly, as the way that a creep was in.
void Symmetry::correct(double apart, const Course::Growth& growth, const RoundTrip& trip) {
  PathChange& since = first_.since;
  const double grown = trip.value - first_.now->value;
  // The round trip is known far better than the line, so a way that may not have moved has not.
  const double measured = (grown - apart) / 2;
  double in = measured;
  for (const double unmoved : {0.0, grown, measured - growth.in, measured + growth.out}) {
    if (std::abs(measured - unmoved) < growth.error) in = unmoved;
  }
  const double out = grown - in;
  // What both ways share stays unexplained: see journal/bugs/creeping-delay-mutes-for-good.md.
  const double rise = std::max(std::min(in, out) - std::max(std::min(since.in, since.out), 0.0), 0.0);
  const double fall = std::max(std::min(std::max(since.in, since.out), 0.0) - std::max(in, out), 0.0);
  since = {.in = in - rise + fall, .out = out - rise + fall, .unseen_fall = 2 * fall, .lowest = since.lowest};
}

void Symmetry::audit(const Reading& reading) {
  PathChange& since = first_.since;
  const std::optional<Course::Growth> growth = course_.growth();
  if (growth && apart_at_rest_ && course_.foretold(reading)) {
    if (const std::optional<double> apart = apart_by_course()) {
      correct(*apart, *growth, reading.trip);
    } else if (growth->error < std::max(kSharpLine, std::abs(growth->in + growth->out) / 3)) {
      since = {.in = since.in, .out = since.out, .unseen_fall = since.unseen_fall, .lowest = since.lowest};
    }
  }
  const bool sure =
      !since.in_part && !since.may_mislead && std::abs(reading.trip.value - expected().value) < kPlainChange;
  apart_at_rest_ = sure ? std::optional(since.out - since.in) : std::nullopt;
  course_.start_from(reading);
}

void Symmetry::on_seen_change(const Reading& before, const Reading& after) {
  const Estimate<LocalTime> line = before.line.moved_to(after.line.at, wander_);
  const double grown = after.trip.value - before.trip.value;
  const double skew = 2 * to_double(after.line.value - line.value);  // the way out less the way in
  const double error = line.error + after.line.error;
  // A line from before long jitter still shows a large change that is all in one way.
  const bool one_way = std::abs(grown) > 8 * error && std::abs(std::abs(skew) - std::abs(grown)) < 2 * error;
  if (line.error > 2 * kSharpLine && !one_way) return;
  PathChange& since = first_.since;
  // A step leaves the round trip as it was. So does a queue that moves to the other way, as its end will
  // show.
  if (std::abs(grown) < kPlainChange && std::abs(skew) > std::max(2 * kPlainChange, 4 * error) &&
      std::abs(skew + 2 * (since.out - since.in + since.swung)) < kPlainChange + 2 * error) {
    since.swung += skew;
    since.in_part = true;
  }
  if (was_down_ || same(before.trip, after.trip)) return;
  const double slight = std::clamp(error, 2 * kDelayDeadband, to_double(kUndetectableStep));
  const bool alike = std::abs(skew) < std::min(slight, std::abs(grown) / 2);
  // A creep in one way bends the line along with it, within its error.
  const bool plain = std::abs(grown) > std::max(kPlainChange, 4 * error);
  const bool sudden = shift_ != 0 && std::abs(grown - shift_) < slight && std::abs(grown) > 2 * error;
  if (!plain && !(alike && sudden)) return;

  const double stray = before.trip.value - expected().value;
  const bool accounted = since == PathChange{} ? same(expected(), before.trip) : std::abs(stray) < slight;
  const double crept = accounted ? 0 : stray;
  if (crept != 0 && (alike || grown < 0) && same(expected(), after.trip)) return;
  if (crept > kPlainChange) doubt_account();
  if (alike) {
    since.in += grown / 2;
    since.out += grown / 2;
  } else if (std::abs(std::abs(skew) - std::abs(grown)) < 2 * std::max(slight, error)) {
    // Delay that came unseen is taken to be the first to go.
    if (grown < 0 && crept + grown > -slight) return;
    (skew * grown > 0 ? since.out : since.in) += grown;
  } else {
    doubt_account();
    since.in += (grown - skew) / 2;
    since.out += (grown + skew) / 2;
  }
  const double apart = since.out - since.in;
  const bool moved_queue_ends = std::abs(apart + since.swung) < slight && !alike && grown < 0;
  if (since.unseen_fall == 0 && (std::abs(apart) < slight || moved_queue_ends)) {
    follow(crept == 0 ? after.trip : expected());
    if (crept > kPlainChange) since = {.lowest = crept, .may_mislead = true};
  } else if (alike && std::abs(apart) < slight && same(*first_.now, after.trip)) {
    since = {};
  }
}

// What is missed now does not explain a way that was seen to shorten before.
void Symmetry::doubt_account() {
  PathChange& since = first_.since;
  since.may_mislead = since.may_mislead || std::min(since.in, since.out) > -kPlainChange;
  since.in_part = true;
}

// A path that has changed alike both ways is as symmetric as it was.
void Symmetry::follow(const RoundTrip& trip) {
  if (!first_.home) first_.home = first_.now;
  first_.now = same(*first_.home, trip) ? std::exchange(first_.home, std::nullopt) : trip;
  first_.since = {};
}

// Not by way of anything shorter, after which a queue could have made it.
bool Symmetry::has_fallen_to(const RoundTrip& figure, const RoundTrip& trip) const {
  const PathChange& since = first_.since;
  const double by = figure.value - first_.now->value;
  // Delays that have all passed leave the shortest path that is known, however many of them were missed.
  const bool evens_out = since.swung != 0 && std::abs(since.out - since.in + since.swung) < kPlainChange;
  const bool sure = !since.may_mislead && !evens_out && !(since.in_part && by < 0);
  const bool one_way_is_shorter = sure && 2 * std::min(since.in, since.out) < by - kPlainChange;
  return same(figure, trip) && since.lowest > by - kPlainChange && !one_way_is_shorter;
}

void Symmetry::on_fall(const RoundTrip& trip) {
  PathChange& since = first_.since;
  if (first_.home && has_fallen_to(*first_.home, trip)) return follow(*first_.home);
  if (has_fallen_to(*first_.now, trip)) {
    since = {};
    return;
  }
  const double plain = std::max(kPlainChange, first_.now->doubt);
  if (const double by = trip.value - first_.now->value; by < since.lowest - plain) since.lowest = by;
  const double fall = expected().value - trip.value;
  if (fall < plain) return;
  doubt_account();
  // A queue that came at once may drain slowly. If both ways have grown, or the link was down, nothing says
  // which way has fallen.
  double& longer = since.in > since.out ? since.in : since.out;
  const bool drains = !was_down_ && std::min(since.in, since.out) < kPlainChange;
  const double drained = drains ? std::clamp(longer, 0.0, fall) : 0;
  longer -= drained;
  if (fall - drained >= plain) since.unseen_fall += fall - drained;
}

bool Symmetry::may_have_evened_out(const RoundTrip& trip) const {
  const PathChange& since = first_.since;
  const double unseen = trip.value - expected().value;
  const bool only_grew =
      since.unseen_fall == 0 && std::min({since.in, since.out, since.lowest}) > -kPlainChange;
  return only_grew && unseen > std::max(kPlainChange, std::abs(since.out - since.in) - kPlainChange);
}

double Symmetry::asymmetry(const RoundTrip& trip) const {
  return std::max(by_account(trip), std::abs(apart_by_course().value_or(0)));
}

// Delays only add, so however doubtful the first figure is, the path was no longer than that.
double Symmetry::by_account(const RoundTrip& trip) const {
  const double known = std::abs(first_.since.out - first_.since.in) + first_.since.unseen_fall;
  const RoundTrip first = expected();
  if (same(first, trip)) return known;
  const double growth = trip.value - first.value;
  const double unseen = std::min(first.doubt - kDelayDeadband, first.value - shortest_);
  return known + (growth > 0 ? growth + std::max(unseen, 0.0) : -growth);
}

}  // namespace fabric::clock
