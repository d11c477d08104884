// Keeps a clock on its course while its estimate is worse than what it already knew.
#pragma once

#include "clock/estimate.h"

namespace fabric::clock {

// A queue in one direction moves the middle of an interval by half its length, and widens it by as much.
// The bound stays true, but a clock that followed the middle would carry its media off by milliseconds.
class Flywheel {
 public:
  // `measured` is the interval as it is now.
  void update(const Estimate<BaseTime>& measured);

  // Takes a course that was held elsewhere, on the same oscillator, if it is the better.
  void adopt(const Estimate<BaseTime>& course) {
    if (line_.error > kSharp && course.error < line_.error) line_ = course;
  }

  // Within the interval that was last measured. Call update() first.
  const Estimate<BaseTime>& line() const { return line_; }

 private:
  bool turning_ = false;
  Estimate<BaseTime> line_;  // its errors are those that a measurement must beat
};

}  // namespace fabric::clock
