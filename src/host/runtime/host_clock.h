// What the kernel says of the host's clock. It is only ever read.
#pragma once

#include <sys/timex.h>

#include "base/io/io.h"

namespace fabric::runtime {

// `state` and `status` are what adjtimex gave.
bool is_disciplined(int state, const timex& status, const HostClockSpec& spec);
Nanos tai_minus_utc(const timex& status);

class HostClock {
 public:
  HostTime read(const HostClockSpec& spec);

 private:
  TrueTime ask_at_;
  Nanos realtime_to_true_{0};
  HostTime known_;
};

}  // namespace fabric::runtime
