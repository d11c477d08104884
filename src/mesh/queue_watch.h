// Whether a router's own network holds its traffic up, as on a starved virtual machine. Its turns are then on
// time, and only the round trips of its links can tell.
#pragma once

#include <vector>

#include "plant/plant.h"

namespace fabric {

class QueueWatch {
 public:
  QueueWatch(const Plant& plant, ProcessId self) : self_(self) { take_edition(plant); }

  void take_edition(const Plant& plant);
  void note(LocalTime now, PortId port, Nanos round_trip);
  bool held_up(LocalTime now) const { return abs(now - held_up_at_) < hold_; }

 private:
  struct Watched {
    std::optional<Nanos> planned;  // its round trip, if it carries media to another router
    double late_share = 0;         // of recent exchanges
  };

  ProcessId self_;
  std::vector<Watched> links_;  // by port
  int watched_ = 0;
  int late_ = 0;
  LocalTime held_up_at_;
  Nanos hold_{0};
};

}  // namespace fabric
