// What the kernel, ptp4l and chronyd say of the host's clock. It is only ever read.
#pragma once

#include <sys/timex.h>

#include "base/io/io.h"
#include "host/runtime/chrony.h"
#include "host/runtime/ptp4l.h"

namespace fabric::runtime {

// `state` and `status` are what adjtimex gave.
bool is_disciplined(int state, const timex& status, const HostClockSpec& spec);

// Whether whatever sets the kernel's status has the time itself.
// A daemon that is not to be asked has no word.
bool has_source(const timex& status, std::optional<DaemonStatus> ptp4l, std::optional<DaemonStatus> chrony);

Nanos tai_minus_utc(const timex& status);

class HostClock {
 public:
  HostTime read(const HostClockSpec& spec);

 private:
  TrueTime ask_at_;
  Nanos realtime_to_true_{0};
  HostTime known_;
  Ptp4l ptp4l_;
  Chrony chrony_;
};

}  // namespace fabric::runtime
