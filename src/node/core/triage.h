// How many of a node's outputs can play, when its host cannot carry them all even on one plane.
// journal/shedding-outputs.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time/instant.h"

namespace fabric {

class Triage {
 public:
  static constexpr Nanos kPeriod = 150ms;  // for a step to show in the frames: a link offset, and the leaves

  // An output's priority, among those that the whole plant has.
  struct Rank {
    int below = 0;
    int above = 0;
  };

  // Of the last period.
  struct Reading {
    bool no_room = false;  // the process is saturated or swamped
    double share = 0;      // of its host's CPUs
    double lost = 0;       // of the frames of the outputs that play
    int playing = 0;
    int shed = 0;
    Rank next_to_go = {};
    Rank next_to_return = {};
  };

  // Returns how many more outputs are to play, or fewer if it is negative.
  int review(Nanos elapsed, const Reading& reading);

 private:
  static constexpr double kFirstMark = 0.8;  // just under saturation
  static constexpr Nanos kShortestWait = 2 * kPeriod;

  void begin_spell();
  int to_shed(const Reading& reading, double lost);
  int to_return(const Reading& reading);

  Nanos age_{0};
  Nanos pressed_from_{0};  // by `age_`, like the next three
  Nanos pressed_at_ = -1h;
  Nanos returned_at_ = -1h;
  Nanos shed_at_ = -1h;    // when it last had any that were shed
  double most_clean_ = 0;  // outputs' worth of frames, in this spell of pressure
  double lost_before_ = 0;
  double mark_ = kFirstMark;
  double returned_to_ = 0;               // the share before the last return
  std::optional<double> settled_share_;  // just after the last spell
  Nanos wait_ = kShortestWait;
};

}  // namespace fabric
