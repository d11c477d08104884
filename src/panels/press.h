// An SW-P-08 panel sends one connect for each level, and nothing marks the end of a press. This gathers them
// into one take, so that picture and sound cut on one frame.
#pragma once

#include "panels/matrix.h"
#include "panels/timing.h"

namespace fabric::panels {

class Press {
 public:
  // A panel may wait for each acknowledgement, so its pace is taken to be its round trip until it is
  // measured.
  explicit Press(Nanos round_trip) { expect_pace(round_trip); }
  void expect_pace(Nanos round_trip) { pace_ = std::clamp(round_trip, pace_, kSlowestPace); }

  // `levels` are those of its destination. Returns the press before, if this connect begins another.
  std::vector<Connect> add(Time now, const Connect& connect, std::span<const Number> levels);

  Time due() const;  // when to finish it, if nothing more has come
  std::vector<Connect> finish();

 private:
  std::vector<Connect> connects_;
  std::set<std::pair<Number, Number>> named_;    // destinations and levels
  std::set<std::pair<Number, Number>> unnamed_;  // the other levels of those destinations
  Time began_;
  Nanos longest_gap_{0};  // within this press

  Connect last_{kNone};
  Time last_at_;
  Nanos pace_{0};  // between the levels of a press
};

}  // namespace fabric::panels
