// How far the plant's time has got, by the dates of the log's entries. What has come due stays due, though
// the time goes back while no replica is running.
#pragma once

#include <utility>

#include "control/timeline.h"
#include "control/timing.h"

namespace fabric::registry {

struct JumpBack {
  PlantTime from;
  Revision after = 0;  // the last entry before it
};

struct TimeReached {
  PlantTime latest;  // since the jump
  JumpBack jump;     // the last

  void note(PlantTime made, Revision revision) {
    if (made == PlantTime{}) return;
    if (has_gone_back(made)) jump = {std::exchange(latest, made), revision - 1};
    latest = std::max(latest, made);
  }

  bool has_gone_back(PlantTime now) const { return now + timing::kLeastJump < latest; }
};

}  // namespace fabric::registry
