#include "panels/press.h"

namespace fabric::panels {

std::vector<Connect> Press::add(Time now, const Connect& connect, std::span<const Number> levels) {
  const bool same_destination = connect.destination == last_.destination;
  std::vector<Connect> earlier;
  if (named_.contains({connect.destination, connect.level}) ||
      (!same_destination && now - began_ > kLongestPress))
    earlier = finish();

  // This is measured even if the press was finished too soon, so that the next one is not. A slower pace
  // counts at once, and a quicker one little by little.
  const Nanos gap = now - last_at_;
  if (same_destination && connect.source == last_.source && connect.level != last_.level &&
      gap <= kSlowestPace)
    pace_ = std::max(gap, pace_ - pace_ / 8);

  if (connects_.empty()) began_ = now;
  longest_gap_ = connects_.empty() ? 0ns : std::max(longest_gap_, gap);
  connects_.push_back(last_ = connect);
  last_at_ = now;
  named_.emplace(connect.destination, connect.level);
  unnamed_.erase({connect.destination, connect.level});
  for (const Number level : levels) {
    if (!named_.contains({connect.destination, level})) unnamed_.emplace(connect.destination, level);
  }
  return earlier;
}

Time Press::due() const {
  if (connects_.empty()) return Time::max();
  return last_at_ +
         (unnamed_.empty() ? std::min(2 * longest_gap_, kGatherDestinations) : kGatherLevels + 2 * pace_);
}

std::vector<Connect> Press::finish() {
  named_.clear();
  unnamed_.clear();
  return std::exchange(connects_, {});
}

}  // namespace fabric::panels
