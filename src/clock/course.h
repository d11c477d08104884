// Follows each way of a link by itself, from one time that its path is at rest to the next.
#pragma once

#include <deque>
#include <optional>

#include "clock/reading.h"

namespace fabric::clock {

// A creep bends the link's own line along with it. So every crossing is set against the line from before,
// which says which way has moved for as long as the oscillators' wander allows. A step moves both ways at
// once, and after one nothing is known until the path is at rest again.
class Course {
 public:
  struct Growth {
    double in = 0;
    double out = 0;
    double error = 0;  // of each, in opposite directions
  };

  explicit Course(double wander) : wander_(wander) {}

  void start_from(const Reading& reading);
  void add(const Crossing& in, const Crossing& out);

  // The path has been still for so long that this reading is of no other.
  bool is_at_rest(const Reading& reading) const;

  // Since the start, if no clock can have stepped or changed its rate.
  std::optional<Growth> growth() const;

  // Whether the oscillators' rates are as the line from before foretold.
  bool foretold(const Reading& reading) const;

 private:
  // The least delays of a moment, over those at the start.
  struct Look {
    LocalTime at;
    double in = 0;
    double out = 0;
  };

  void look_for_step(const Look& look);
  void compare(const Look& look);
  double error_at(const Look& look) const {
    return start_->line.error_at(look.at, wander_) + kDelayDeadband + small_steps_;
  }

  double wander_;
  std::optional<Reading> start_;
  Look next_;
  int exchanges_ = 0;       // in that
  std::deque<Look> looks_;  // those that one step could show in
  Look rest_;               // the first with the present round trip
  double small_steps_ = 0;  // that there may have been, in all
  bool may_have_stepped_ = false;
};

}  // namespace fabric::clock
