// Finds a blip of a source's oscillator that fell between two of its wake-ups.
//
// It sent nothing then, so no message was early. But what its parents sent was stamped as it came in, and a
// step forward makes all of that equally late, which noise does not.
#pragma once

#include <cmath>
#include <deque>
#include <optional>

#include "clock/assumptions.h"

namespace fabric::clock {

class Stalls {
 public:
  // A message's lateness is known only from the next, so stalls that come close together count as one.
  void on_wake(LocalTime before, LocalTime now, Nanos beat) {
    if (now < before) *this = {};
    if (now - before <= beat + kLateWakeUp) return;
    if (abs(before - until_) > kShortestBlip) from_ = before;
    until_ = now;
  }

  struct Late {
    PortId port = 0;
    LocalTime arrived;
    double excess = 0;
  };

  // For each inward message that is plainly late. Returns the port of an earlier one that was as late.
  std::optional<PortId> on_late(const Late& late, double tolerance) {
    if (late.arrived < from_ || late.arrived > until_) return std::nullopt;
    std::optional<PortId> port;
    for (const Late& other : late_) {
      if (abs(late.arrived - other.arrived) < kShortestBlip &&
          std::abs(late.excess - other.excess) < tolerance && (!port || other.port != late.port))
        port = other.port;
    }
    if (late_.size() == kMostLate) late_.pop_front();
    late_.push_back(late);
    return port;
  }

 private:
  static constexpr Nanos kLateWakeUp = 500us;
  static constexpr std::size_t kMostLate = 16;

  LocalTime from_;  // the latest stall
  LocalTime until_;
  std::deque<Late> late_;
};

}  // namespace fabric::clock
