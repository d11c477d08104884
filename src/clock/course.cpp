#include "clock/course.h"

namespace fabric::clock {
namespace {

// Enough that noise seldom delays them all.
constexpr Nanos kLook = 50ms;
constexpr int kLeastExchanges = 6;

// A link keeps its least delays for about this long.
constexpr Nanos kRest = 3s;

constexpr double kStill = to_double(kAgreement);
constexpr double kSmallStep = 8000;

}  // namespace

void Course::start_from(const Reading& reading) {
  start_ = reading;
  rest_ = {reading.line.at};
  looks_ = {rest_};
  exchanges_ = 0;
  small_steps_ = 0;
  may_have_stepped_ = false;
}

void Course::add(const Crossing& in, const Crossing& out) {
  if (!start_) return;
  const double one_way = start_->trip.value / 2;
  const double late_in = to_double(start_->line.value_at(in.here) - in.there) - one_way;
  const double late_out = to_double(out.there - start_->line.value_at(out.here)) - one_way;
  if (exchanges_++ == 0) next_ = {in.here, late_in, late_out};
  next_ = {next_.at, std::min(next_.in, late_in), std::min(next_.out, late_out)};
  if (exchanges_ < kLeastExchanges || abs(in.here - next_.at) < kLook) return;
  exchanges_ = 0;
  compare(next_);
}

// Jitter often passes for a small step, so those only add to the error.
void Course::look_for_step(const Look& look) {
  double most = 0;
  for (const Look& earlier : looks_) {
    const double in = look.in - earlier.in;
    const double out = look.out - earlier.out;
    const double step = std::abs(out - in) / 2;
    const double in_both = std::min({std::abs(in), std::abs(out), step});
    if (in_both > kStill) most = std::max(most, in_both);
  }
  small_steps_ += most;
  may_have_stepped_ = may_have_stepped_ || most > kSmallStep;
}

void Course::compare(const Look& look) {
  look_for_step(look);
  looks_.push_back(look);
  // The way out is heard of a round trip late, and a way that grows shows a look after one that shrinks.
  while (looks_.size() > 3 &&
         to_double(abs(look.at - looks_[2].at)) > start_->trip.value + look.in + look.out)
    looks_.pop_front();
  const Look least = std::ranges::min(looks_, {}, [](const Look& each) { return each.in + each.out; });
  if (std::abs(least.in + least.out - rest_.in - rest_.out) > kStill) rest_ = least;
  // Ways that part while the round trip stays are a change of rate.
  const double parted = std::min(std::abs(least.in - rest_.in), std::abs(least.out - rest_.out));
  if (parted > error_at(look) - start_->line.error_at(rest_.at, wander_) + kStill) may_have_stepped_ = true;
}

bool Course::is_at_rest(const Reading& reading) const {
  if (!start_) return true;
  // On a long link a blip can be in the latest look alone, and in one way, if the other was cut.
  if (looks_.back().in + looks_.back().out - rest_.in - rest_.out > kSmallStep) return false;
  const double stray = reading.trip.value - start_->trip.value - rest_.in - rest_.out;
  // Nothing is lost by replacing a line that a step has spoilt, or a rough one of a path that has not moved.
  const bool rough = rest_.at == start_->line.at && reading.line.rate_error < 0.75 * start_->line.rate_error;
  return std::abs(stray) < kStill && (abs(reading.line.at - rest_.at) > kRest || may_have_stepped_ || rough);
}

std::optional<Course::Growth> Course::growth() const {
  if (!start_ || may_have_stepped_) return std::nullopt;
  return Growth{looks_.back().in, looks_.back().out, error_at(looks_.back())};
}

bool Course::foretold(const Reading& reading) const {
  const Estimate<LocalTime> line = start_->line.moved_to(reading.line.at, wander_);
  return std::abs(reading.line.rate - line.rate) <= reading.line.rate_error + line.rate_error;
}

}  // namespace fabric::clock
