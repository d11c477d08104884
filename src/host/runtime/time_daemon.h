// What a daemon that keeps the host's clock has said of its own source of time.
#pragma once

#include <optional>

#include "base/time/instant.h"

namespace fabric::runtime {

enum class DaemonStatus : std::uint8_t {
  absent,     // no such daemon has been seen
  following,  // it has lately measured its source, and was within the stated bound
  lost,       // it has not, or it does not answer
};

class DaemonAnswers {
 public:
  void note_presence() { seen_ = true; }

  void note_answer(TrueTime now, bool following) {
    seen_ = true;
    vouched_ = following ? std::optional(now) : std::nullopt;
  }

  DaemonStatus status(TrueTime now) const {
    if (!seen_) return DaemonStatus::absent;
    return vouched_ && now - *vouched_ < kLongestSilence ? DaemonStatus::following : DaemonStatus::lost;
  }

 private:
  // A daemon that is only held up for a moment has not lost the time.
  static constexpr Nanos kLongestSilence = 1s;

  bool seen_ = false;
  std::optional<TrueTime> vouched_;
};

}  // namespace fabric::runtime
