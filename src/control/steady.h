// Ages, from an oscillator that may step.
#pragma once

#include <optional>

#include "base/time/instant.h"
#include "control/control.pb.h"

namespace fabric {

using SteadyTime = Instant<struct SteadyScale>;

// Never goes back, so a step can make something look older than it is, but not younger.
class SteadyClock {
 public:
  SteadyClock(std::uint64_t run, LocalTime now) : run_(run), last_(now) {}

  // Carries on from the clock that issued this ticket at `now`.
  SteadyClock(const pb::Ticket& ticket, LocalTime now)
      : run_(ticket.run()), last_(now), time_(Nanos{ticket.time()}) {}

  SteadyTime at(LocalTime now) const { return time_ + std::max(now - last_, 0ns); }
  std::uint64_t run() const { return run_; }
  SteadyTime now() const { return time_; }
  Nanos uptime() const { return time_ - kStart; }
  LocalTime local(SteadyTime time) const { return last_ + (time - time_); }

  SteadyTime advance(LocalTime now) {
    time_ = at(now);
    last_ = now;
    return time_;
  }

  void issue(pb::Ticket& ticket) const {
    ticket.set_run(run_);
    ticket.set_time(epoch_ns(time_));
  }

  // When a ticket was issued, if it was issued by this clock.
  std::optional<SteadyTime> redeem(const pb::Ticket& ticket) const {
    const SteadyTime issued{Nanos{ticket.time()}};
    if (ticket.run() != run_ || issued < kStart || issued > time_) return std::nullopt;
    return issued;
  }

 private:
  // Far enough from zero that a default SteadyTime means "long ago".
  static constexpr SteadyTime kStart{1h};

  std::uint64_t run_;
  LocalTime last_;
  SteadyTime time_ = kStart;
};

}  // namespace fabric
