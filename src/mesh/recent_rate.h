// The bit rate at which a count of bytes has lately grown.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time/instant.h"

namespace fabric {

// It rises at once and falls slowly, since too low a figure overfills a link.
class RecentRate {
 public:
  void note(LocalTime now, std::uint64_t bytes) {
    const Nanos elapsed = abs(now - since_);
    if (elapsed < kWindow) return;
    since_ = now;
    const auto added = static_cast<std::int64_t>(bytes - std::exchange(bytes_, bytes));
    rate_ = std::max(8 * added * (1s / 1ms) / (elapsed / 1ms), rate_ - rate_ / kFallsOneIn);
  }

  std::int64_t bits_per_second() const { return rate_; }

 private:
  static constexpr Nanos kWindow = 20ms;  // well under a line's queue
  static constexpr int kFallsOneIn = 8;

  LocalTime since_;
  std::uint64_t bytes_ = 0;
  std::int64_t rate_ = 0;
};

}  // namespace fabric
