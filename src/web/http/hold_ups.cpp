#include "web/http/hold_ups.h"

#include <algorithm>

namespace fabric::http {

void HoldUps::beat(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  const Clock::duration gap = now - last_beat_;
  last_beat_ = std::max(last_beat_, now);
  if (gap < 2 * kBeat) return;
  std::erase_if(past_, [&](const HoldUp& earlier) { return earlier.length <= gap; });
  past_.push_back({now, gap});
}

HoldUps::Clock::duration HoldUps::longest_since(Clock::time_point time) const {
  const std::lock_guard lock(mutex_);
  const auto first = std::ranges::lower_bound(past_, time, {}, &HoldUp::ended);
  return first == past_.end() ? Clock::duration{} : first->length;
}

}  // namespace fabric::http
