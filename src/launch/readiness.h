// Asks the replicas whether a plant that is starting plays yet.
#pragma once

#include <string>

#include "runtime/layout.h"

namespace fabric::launch {

struct Readiness {
  enum Stage : std::uint8_t {
    starting,
    running,
    playing
  };  // running: all processes are alive, and one leads

  Stage stage = starting;
  std::string awaited;  // what keeps it from the next stage
};

std::string url_of(const Plant& plant, const runtime::PortLayout& layout, ProcessId process);

// Destinations that want a foreign stream are not waited for, since it may start later.
Readiness ask_readiness(const Plant& plant, const std::string& replica_url);

}  // namespace fabric::launch
