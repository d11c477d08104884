#include "clock/flywheel.h"

#include <utility>

namespace fabric::clock {
namespace {

// How fast the old course gives way to a lasting change: 10 ms in 100 s, and 10 ppm in as long.
constexpr double kGiveWay = 100e-6;
constexpr double kRateGiveWay = 100e-18;

}  // namespace

void Flywheel::update(const Estimate<BaseTime>& measured) {
  if (!std::exchange(turning_, true) || measured.error <= kSharp) {
    line_ = measured;
    return;
  }
  const double age = std::abs(to_double(measured.at - line_.at));
  line_ = {measured.at, line_.value_at(measured.at), line_.rate, line_.error + age * kGiveWay,
           line_.rate_error + age * kRateGiveWay};

  if (measured.error <= line_.error) {
    line_.value = measured.value;
    line_.error = measured.error;
  }
  const Nanos reach = to_nanos(measured.error);
  line_.value = std::clamp(line_.value, measured.value - reach, measured.value + reach);

  if (measured.rate_error <= line_.rate_error) {
    line_.rate = measured.rate;
    line_.rate_error = measured.rate_error;
  }
}

}  // namespace fabric::clock
