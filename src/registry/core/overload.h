// Judges, from how long its answers take, whether a replica should refuse new requests.
#pragma once

#include <optional>

#include "control/steady.h"

namespace fabric::registry {

// Light traffic is never refused, however slow the disks. Nor is a single burst, or the queue that an
// election leaves: answers must have been late for a while, or have been so a moment ago.
class Overload {
 public:
  // `excess` is the request's wait, beyond the network's delays.
  void note_answer(SteadyTime now, Nanos excess) {
    if (!is_late(now)) late_since_ = now;
    last_late_ = excess > kLate ? std::optional(now) : std::nullopt;
  }

  bool refuses(SteadyTime now, std::size_t waiting) {
    if (waiting < kFew || !is_late(now)) return false;
    if (*last_late_ - late_since_ < kLasting && now >= wary_until_) return false;
    wary_until_ = now + kWary;
    return true;
  }

 private:
  static constexpr std::size_t kFew = 64;
  // A take that is served late is better than one that is refused and sent again. But after 200 ms a client
  // that hears nothing of its request asks a second replica as well, and the queue then feeds itself.
  static constexpr Nanos kLate = 150ms;
  static constexpr Nanos kLasting = 100ms;
  static constexpr Nanos kWary = 1s;

  bool is_late(SteadyTime now) const { return last_late_ && now - *last_late_ < kWary; }

  SteadyTime late_since_;
  std::optional<SteadyTime> last_late_;  // if the last answer was
  SteadyTime wary_until_;
};

}  // namespace fabric::registry
