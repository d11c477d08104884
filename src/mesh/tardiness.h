// How often a router's slots are late, and how many parts that calls for between machines.
//
// A real network may carry a slot's burst far slower than the plant file says, and each hop then adds the
// whole burst's time. Smaller bursts pass through the hops together.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace fabric {

class Tardiness {
 public:
  // Once a slot. The steps down are slow, since each may cost frames.
  void note(bool late) {
    share_ += ((late ? 1.0 : 0.0) - share_) / kRecentSlots;
    calm_slots_ = share_ < kCalm ? calm_slots_ + 1 : 0;
    if (chronic() && step_ + 1 < kParts.size()) {
      step_ = kParts.size() - 1;
      patience_ = std::min(2 * patience_, kLongestPatience);
    } else if (calm_slots_ > patience_ && step_ > 0) {
      --step_;
      calm_slots_ = 0;
    }
  }

  bool chronic() const { return share_ > kChronic; }
  std::uint32_t parts() const { return kParts[step_]; }

 private:
  static constexpr double kRecentSlots = 50;
  static constexpr double kChronic = 0.15;
  static constexpr double kCalm = 0.05;
  static constexpr std::array<std::uint32_t, 3> kParts{1, 2, 5};
  static constexpr std::uint32_t kLongestPatience = 64'000;  // slots

  double share_ = 0;
  std::size_t step_ = kParts.size() - 1;
  std::uint32_t calm_slots_ = 0;
  std::uint32_t patience_ = 1000;
};

}  // namespace fabric
