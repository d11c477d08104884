#include "clock/leaps.h"

#include <algorithm>

namespace fabric::clock {
namespace {

constexpr std::size_t kMostLeaps = 16;

}  // namespace

void Leaps::on_wake(LocalTime now, Nanos gap) {
  silence_ += std::clamp(gap, 0ns, usual());
  if (gap <= usual()) return;
  if (leaps_.size() < kMostLeaps) leaps_.push_back({now - gap, now, gap});
  leaps_.back().end = now;
  leaps_.back().length = std::max(leaps_.back().length, gap);
}

void Leaps::explain(LocalTime through) {
  std::erase_if(leaps_, [through](const Leap& leap) { return leap.end <= through; });
}

void Leaps::start_again(LocalTime through, LocalTime now) {
  std::erase_if(leaps_, [&](const Leap& leap) { return leap.end <= through || leap.end > now; });
}

Nanos Leaps::longest(LocalTime before) const {
  Nanos longest{0};
  for (const Leap& leap : leaps_) {
    if (leap.begin < before) longest = std::max(longest, leap.length);
  }
  return longest;
}

}  // namespace fabric::clock
