#include "clock/host_watch.h"

namespace fabric::clock {
namespace {

// Long enough for a daemon to correct itself, and for the plant to forget what this host last said.
constexpr Nanos kProbation = 5s;

// How far a servo may push the rate from one moment to the next.
constexpr double kRateError = 0.5e-6;

}  // namespace

void HostWatch::poll(LocalTime now) {
  if (!in_use()) return;
  const HostTime host = io_.host_time();
  const bool stepped = last_ && host.offset != last_->offset;
  steps_ += stepped ? 1 : 0;
  if (stepped || !host.disciplined) suspect(now);
  if (suspected_ && abs(now - *suspected_) >= kProbation) suspected_.reset();
  last_ = host;
}

std::optional<Estimate<BaseTime>> HostWatch::time(LocalTime now) const {
  if (!spec_ || !last_ || suspected_) return std::nullopt;
  return Estimate<BaseTime>{.at = now,
                            .value = BaseTime{now.time_since_epoch() + last_->offset},
                            .error = to_double(spec_->within),
                            .rate_error = kRateError};
}

}  // namespace fabric::clock
