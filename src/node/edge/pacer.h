// Keeps a picture's packets to the wide sender of ST 2110-21, which its SDP declares.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time/rate.h"

namespace fabric::edge {

// The standard sets two limits. A bucket that leaks a tenth faster than the stream must never hold more than
// Cmax packets. And a receiver, which reads each packet a fixed time after it is due, must neither run dry
// nor hold more than VRXfull. A sender that was held up cannot always keep both, and then keeps the second.
class Pacer {
 public:
  Pacer(Rate rate, std::int64_t packets)
      : drain_(frame_period(rate) * 10 / (11 * packets) + 1ns),
        room_(std::max<std::int64_t>(16, scale_floor(packets, rate.num, 21'600 * rate.den)) - kSpare),
        slack_(std::min(frame_period(rate),
                        frame_period(rate) *
                            std::max<std::int64_t>(720, scale_floor(packets, rate.num, 300 * rate.den)) /
                            packets) *
               3 / 4) {}

  // How long after a packet is due the receiver reads it.
  Nanos slack() const { return slack_; }

  // How many packets may wait for each other. The rest of the bucket is for a turn that comes late.
  std::int64_t longest_turn() const { return longest_turn_; }

  // When so many packets may leave together.
  PlantTime ready(std::int64_t packets) const { return empty_at_ - (room_ - packets) * drain_; }

  void start_again() { empty_at_ = {}; }

  enum class Pass : std::uint8_t { no, paced, overdue };
  Pass pass(PlantTime now, PlantTime due) {
    empty_at_ = std::clamp(empty_at_, now, now + room_ * drain_);
    if (ready(1) > now) return now - due > slack_ * 3 / 4 ? Pass::overdue : Pass::no;
    empty_at_ += drain_;
    ++leaving_;
    return Pass::paced;
  }

  // For a sender that reads the time again after each send, and gives it to left_by. However long that send
  // was held up, the next then keeps its distance, so none of the bucket need be spared.
  void watch_departures() {
    room_ += kSpare;
    longest_turn_ = room_ * 5 / 8;
  }
  void left_by(PlantTime time) {
    if (leaving_ > 0) empty_at_ = std::max(empty_at_, time + std::exchange(leaving_, 0) * drain_);
  }

 private:
  static constexpr std::int64_t kSpare = 3;  // packets leave a little after the time that is given

  Nanos drain_;  // of one packet
  std::int64_t room_;
  Nanos slack_;
  PlantTime empty_at_;
  std::int64_t longest_turn_ = 12;
  std::int64_t leaving_ = 0;
};

}  // namespace fabric::edge
