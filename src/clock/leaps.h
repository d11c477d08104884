// The gaps between a process's wake-ups that no link has yet shown to be stalls.
#pragma once

#include <vector>

#include "base/time/instant.h"

namespace fabric::clock {

// From inside, an oscillator that steps forward looks just like a process that was held up.
class Leaps {
 public:
  // A smaller step can pass for a late wake-up.
  static constexpr Nanos kLeast = 10ms;

  // The longest gap that is none: more than kLeast where the process meant to sleep for long.
  void plan_sleep(Nanos sleep) { planned_ = sleep; }
  Nanos planned() const { return planned_; }
  Nanos usual() const { return std::max(kLeast, planned_ + kLeast / 2); }

  void on_wake(LocalTime now, Nanos gap);
  void on_exchange() { silence_ = 0ns; }

  // The time that the clock shows is known to have been right up to `through`.
  void explain(LocalTime through);

  // The time has just been measured, from exchanges up to `through`. Readings may have gone back before that.
  void start_again(LocalTime through, LocalTime now);

  // Of those that began before that reading.
  Nanos longest(LocalTime before) const;

  // When the earliest began. There must be one.
  LocalTime began() const { return leaps_.front().begin; }

  // Whether links are there to explain them.
  bool in_touch() const { return silence_ < kPatience; }

 private:
  static constexpr Nanos kPatience = 1s;

  struct Leap {
    LocalTime begin;
    LocalTime end;
    Nanos length;
  };

  std::vector<Leap> leaps_;
  Nanos planned_ = kLeast / 2;
  Nanos silence_ = kPatience;  // time spent awake since the last exchange
};

}  // namespace fabric::clock
