// Turns the kernel's packet stamps, which are by the host's date, into true time.
#pragma once

#include <optional>

#include "base/time/utc.h"

namespace fabric::runtime {

// A packet may have waited in its socket since before the date was stepped.
class StampClock {
 public:
  // `to_true` is realtime_to_true().
  void update(TrueTime now, Nanos to_true) {
    if (to_true_ && *to_true_ != to_true) former_ = {*to_true_, now};
    to_true_ = to_true;
  }

  // Of the two readings that a step leaves, the later that has come. So none is taken to be early.
  TrueTime read(TrueTime now, Nanos stamp) const {
    const TrueTime time{stamp + to_true_.value_or(0ns)};
    if (!former_) return time;
    const TrueTime before{stamp + former_->to_true};
    return before <= former_->until && (before > time || time > now) ? before : time;
  }

 private:
  struct Former {
    Nanos to_true;
    TrueTime until;  // when the step was noticed
  };

  std::optional<Nanos> to_true_;
  std::optional<Former> former_;
};

}  // namespace fabric::runtime
