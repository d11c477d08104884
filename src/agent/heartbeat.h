// Tells the replicas that a process is alive.
#pragma once

#include "io/io.h"

namespace fabric {

// For routers. A node's Agent has its own.
class Heartbeat {
 public:
  Heartbeat(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  void on_control(LocalTime now, ProcessId from, std::string_view message);
  LocalTime poll(LocalTime now);
};

}  // namespace fabric
