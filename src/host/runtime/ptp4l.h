// Asks ptp4l whether it still hears a grandmaster. phc2sys goes on calling the clock synchronised without
// one.
#pragma once

#include "host/runtime/system.h"
#include "host/runtime/time_daemon.h"
#include "plant/plant.h"

namespace fabric::runtime {

class Ptp4l {
 public:
  // Reads the answer to the last question, and asks again. It never waits. `tai` is by the host's clock.
  DaemonStatus ask(const HostClockSpec& spec, TrueTime now, Nanos tai);

 private:
  void read_answers(const HostClockSpec& spec, TrueTime now, Nanos tai);

  Descriptor socket_;
  DaemonAnswers answers_;
};

}  // namespace fabric::runtime
