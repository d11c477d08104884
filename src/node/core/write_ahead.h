// How long before it is due a complete frame may be written. A stall shorter than that costs no frame, but a
// take cannot change a frame that is written, so it follows the node's own stalls.
#pragma once

#include <algorithm>
#include <utility>

#include "control/switching.h"

namespace fabric {

class WriteAhead {
 public:
  // A stall that recurs says whether to write further ahead, and the longest says how far is worth it.
  void follow(LocalTime now, Nanos stall, Nanos longest) {
    const Nanos most = std::clamp(longest + kToWrite, kUsualMost, kMost);
    const Nanos wanted =
        std::max(std::clamp(8 * (stall - kHarmless), kWriteAhead, most), for_habit(now, longest));
    if (used_ == promised_ || now < promised_at_ || now >= promised_at_ + kNotice) {
      const Nanos elapsed = now < promised_at_ ? 0ns : now - promised_at_;
      used_ = std::exchange(promised_, std::max(wanted, promised_ - elapsed / kSlowness));
      promised_at_ = now;
    }
    used_ = std::min(used_, promised_);
  }

  void inherit(Nanos used, Nanos promised) {
    used_ = used;
    promised_ = promised;
  }

  Nanos used() const { return used_; }
  Nanos used_at(Rate rate) const { return std::min(used_, kMostFrames * frame_period(rate)); }
  Nanos promised() const { return promised_; }  // never less

 private:
  // A host that has had two costly stalls, well apart, will have more. They come with no warning, and the
  // first of each spell costs the most frames (journal/late-is-not-lost.md).
  Nanos for_habit(LocalTime now, Nanos longest) {
    started_ = std::min(started_, now);
    if (now < started_ + kStartingUp + kOneStall) return 0ns;
    if (abs(now - stalled_at_) > kHabit) worst_ = 0ns;
    if (kCostly <= longest && longest <= kMost) {
      if (worst_ == 0ns) first_stalled_at_ = now;
      stalled_at_ = now;
      worst_ = std::max(worst_, longest);
    }
    if (worst_ == 0ns || stalled_at_ - first_stalled_at_ <= kOneStall) return 0ns;
    return std::clamp(worst_ + kToWrite, kLeastForHabit, kMost);
  }

  // Stalls have long tails: where those of 8 ms recur, those of 20 come too.
  static constexpr Nanos kHarmless = 5ms;
  static constexpr Nanos kToWrite = 4ms;  // a node's frames, once it is awake again
  static constexpr int kSlowness = 600;   // it shrinks by 12 ms in 7 s, so as to outlast a lull
  static constexpr Nanos kUsualMost = 20ms;
  static constexpr Nanos kMost = 40ms;
  static constexpr Nanos kCostly = 12ms;    // it makes a frame late at kWriteAhead
  static constexpr Nanos kOneStall = 11s;   // for which one can be the `longest`
  static constexpr Nanos kStartingUp = 4s;  // page faults and first joins say nothing of the host
  static constexpr Nanos kHabit = 120s;
  static constexpr Nanos kLeastForHabit = 30ms;
  static constexpr int kMostFrames = 5;  // of the ring's eight
  static constexpr Nanos kNotice =
      300ms;  // for the next report to tell the registry, and takes under way to cut

  Nanos used_ = kWriteAhead;
  Nanos promised_ = kWriteAhead;
  LocalTime promised_at_ = LocalTime::max();
  LocalTime started_ = LocalTime::max();
  LocalTime first_stalled_at_;
  LocalTime stalled_at_;
  Nanos worst_{0};  // since the first
};

}  // namespace fabric
