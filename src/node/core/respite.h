// The time that a node's stalls have taken from its takes, which playout gives back to them.
//
// The rest of a salvo cuts on the named frame whatever happens here. So a node that has been stalled does
// better to write that frame late than to write it from the old sources.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/time/instant.h"

namespace fabric {

class Respite {
 public:
  // At each turn, with how late its wake-up was. The stall may have begun at any time since the last.
  void begin_turn(PlantTime now, Nanos late) {
    const PlantTime last = std::exchange(turn_, now);
    if (now < last) settled_at_ = wholly_settled_at_ = {};
    std::erase_if(stalls_, [&](const Stall& stall) { return stall.end > now || now - stall.end > kMemory; });
    if (late < kShortest || last == PlantTime{}) return;
    stalls_.push_back({last, now});
    // Never twice running, or a node whose every wake-up is late would write nothing.
    if (late >= kHidesATake && last >= settled_at_) settled_at_ = now + kSettling;
    if (last >= wholly_settled_at_) wholly_settled_at_ = now + kSettling;
  }

  // Whether what was sent to the node during a stall may be still to read.
  bool is_settling() const { return turn_ < settled_at_; }
  bool is_settling_at_all() const { return turn_ < wholly_settled_at_; }  // a short stall can hide a pick
  bool any() const { return !stalls_.empty(); }

  // Until when a cut may wait: for as long as the node was stalled, but only until it has had the time to
  // `fetch` since. So a source that is really absent holds up an output only beside a stall.
  PlantTime until(PlantTime due, Nanos fetch) const {
    for (const Stall& stall : stalls_) {
      const Nanos length = stall.end - stall.start;
      const Nanos relinking = length > kDropsLinks ? kRelinking : 0ns;
      if (stall.start <= due) due = std::max(due, std::min(due + length, stall.end + fetch) + relinking);
    }
    return due;
  }

 private:
  static constexpr Nanos kShortest = 3ms;     // any cut may wait that long
  static constexpr Nanos kHidesATake = 10ms;  // no take's hint comes nearer to its frame
  static constexpr Nanos kSettling = 2ms;     // for the kernel and the other threads, which stalled too
  static constexpr Nanos kMemory = 1s;        // longer than any fetch

  // Neighbours may take a host for dead after so long, and its links then need a few hellos to come back.
  static constexpr Nanos kDropsLinks = 120ms;
  static constexpr Nanos kRelinking = 300ms;

  struct Stall {
    PlantTime start;
    PlantTime end;
  };

  std::vector<Stall> stalls_;  // in order
  PlantTime turn_;
  PlantTime settled_at_;
  PlantTime wholly_settled_at_;
};

}  // namespace fabric
