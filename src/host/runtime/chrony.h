// Asks chronyd whether it still has a source. It goes on calling the clock synchronised without one.
#pragma once

#include "host/runtime/system.h"
#include "host/runtime/time_daemon.h"
#include "plant/plant.h"

namespace fabric::runtime {

class Chrony {
 public:
  // Reads the answer to the last question, and asks again. It never waits. `utc` is by the host's clock.
  DaemonStatus ask(const HostClockSpec& spec, TrueTime now, Nanos utc);

 private:
  Descriptor socket_;
  DaemonAnswers answers_;
};

}  // namespace fabric::runtime
