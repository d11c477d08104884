#include "clock/slewed_clock.h"

#include "base/io/sabotage.h"

namespace fabric::clock {
namespace {

// A small error is made up at no more than 500 ppm, which is half a sample over a 20 ms frame.
constexpr double kShortestSpan = 60e6;
constexpr double kLongestSpan = 250e6;
constexpr double kGentleRate = 500e-6;

// A clock that turns faster stretches a frame's sound against its picture. So one that captures does not
// chase the middle of a wide interval, which noise throws about, unless its media cannot bear the gap. Once
// the interval is narrow again, this much is still made up gently, which keeps two-clock sound muted for 2 s.
constexpr double kLeftOver = 1e6;

// An error this large has already made the media late, and comes only from a fault of the same size.
constexpr double kBeyondRepair = 10e6;

}  // namespace

template <class Began>
const SlewedClock::Leg& SlewedClock::leg_where(Began began) const {
  std::size_t index = newest_;
  for (std::size_t left = count_; left > 1 && !began(legs_[index % kLegs].line); --left) --index;
  return legs_[index % kLegs];
}

PlantTime SlewedClock::plant_time(LocalTime local) const {
  const Leg& leg = leg_where([local](const auto& line) { return line.at <= local; });
  const double done = std::clamp(to_double(local - leg.line.at) / leg.span, 0.0, 1.0);
  return leg.line.value_at(local) + to_nanos(leg.correction * done);
}

LocalTime SlewedClock::local_time(PlantTime time) const {
  if (!set()) return LocalTime{time.time_since_epoch()};
  const Leg& leg = leg_where([time](const auto& line) { return line.value <= time; });
  const double ahead = to_double(time - leg.line.value);
  const double speed = 1 + leg.line.rate;
  const double done = std::clamp(ahead / (leg.span * speed + leg.correction), 0.0, 1.0);
  const LocalTime local = leg.line.at + to_nanos((ahead - leg.correction * done) / speed);
  // A timer set for this time must find that it has come.
  return plant_time(local) < time ? local + 1ns : local;
}

bool SlewedClock::turn_to(const Estimate<PlantTime>& target, std::optional<double> noise) {
  const PlantTime shown = plant_time(target.at);
  const double gap = to_double(target.value - shown);
  const bool jumps = set() && std::abs(gap) - target.error > kBeyondRepair;
  if (!set() || jumps || SABOTAGED("clock-handover-jumps")) {
    steps_ += jumps ? 1 : 0;
    count_ = 0;
    push({target});
    return jumps;
  }
  if (noise && target.error > kSharp) {
    scatter_ = std::max(to_double(kGuess), 2 * *noise);
  } else if (std::abs(gap) > kLeftOver || std::abs(gap) < kSharp) {
    scatter_ = 0;
  }
  const double most = std::clamp(std::abs(gap) - scatter_, kGentleRate * kLongestSpan, kBeyondRepair);
  const double correction = std::clamp(gap, -most, most);
  push({{target.at, shown, target.rate},
        correction,
        std::clamp(std::abs(correction) / kGentleRate, kShortestSpan, kLongestSpan)});
  return false;
}

void SlewedClock::push(const Leg& leg) {
  legs_[++newest_ % kLegs] = leg;
  count_ = std::min(count_ + 1, kLegs);
}

}  // namespace fabric::clock
