// Logs what can explain a mute afterwards: a clock's parent, its disputes, and what it holds of each link.
#pragma once

#include "clock/follower.h"

namespace fabric::clock {

class ClockLog {
 public:
  void take_edition(const Plant& plant, ProcessId self);

  // Each subject has a line a second at most, which tells how it then stands.
  void review(LocalTime now, const Follower& follower, std::span<const Neighbour> neighbours);

 private:
  struct Told {
    std::string peer;
    std::optional<double> round_trip;
    double asymmetry = 0;
    bool disputed = false;
    bool blunt = false;
  };

  void review_parent(LocalTime now, const Follower& follower);
  static void review_link(const Neighbour& neighbour, Told& told);

  std::vector<Told> links_;  // by port
  std::optional<PortId> parent_;
  std::optional<LocalTime> parent_told_;
  LocalTime reviewed_;
};

}  // namespace fabric::clock
