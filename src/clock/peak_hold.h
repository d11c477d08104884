#pragma once

#include <algorithm>
#include <utility>

#include "base/time/instant.h"

namespace fabric::clock {

// The largest value of the last one to two spans.
class PeakHold {
 public:
  explicit PeakHold(Nanos span) : span_(span) {}

  void set_span(Nanos span) { span_ = span; }

  void add(LocalTime now, double value) {
    if (abs(now - began_) >= span_) {
      before_ = std::exchange(current_, 0);
      began_ = now;
    }
    current_ = std::max(current_, value);
  }
  double peak() const { return std::max(before_, current_); }

 private:
  Nanos span_;
  LocalTime began_;
  double before_ = 0;
  double current_ = 0;
};

}  // namespace fabric::clock
