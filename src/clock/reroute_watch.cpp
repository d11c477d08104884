#include "clock/reroute_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::clock {

void RerouteWatch::add(std::size_t way, const Message& message, const LinkFilter& link) {
  auto& seen = unlike_[way];
  const bool on_time = std::abs(message.excess) <= link.tolerance();
  if (on_time && !link.disagrees()) {
    seen.clear();
    shift_.reset();
    came_back_ = {};
  }
  // Once both ways have changed, one that is on time shows the path coming back.
  if (on_time && !shift_) on_old_path_[way] = message.left;
  if (on_time && shift_) came_back_[way] = true;
  // But not if it then takes the new path again.
  if (shift_ && std::abs(message.excess - *shift_) < link.tolerance() &&
      std::exchange(came_back_[way], false))
    wavered_ = true;
  const auto is_like = [&](const Message& each) {
    return std::abs(each.excess - message.excess) < link.tolerance() / 2;
  };
  if (std::ranges::any_of(seen, is_like)) return;
  if (seen.size() == seen.capacity()) seen.erase(seen.begin() + 1);
  seen.push_back(message);
}

std::optional<Nanos> RerouteWatch::take_blip(const LinkFilter& link, double least) {
  if (!shift_) return std::nullopt;
  std::optional<double> size = mirrored(link, least);
  const bool wavered = std::exchange(wavered_, false);
  if (!size && (wavered || took_old_path_after_new(link))) size = std::abs(*shift_);
  if (!size) return std::nullopt;
  unlike_ = {};
  return to_nanos(*size);
}

// A blip that meets one message each way leaves the round trip of the new path as it is, which noise does
// not. The earlier of the two may look like the old path.
std::optional<double> RerouteWatch::mirrored(const LinkFilter& link, double least) const {
  for (const Message& one : unlike_[0]) {
    const auto mirrors = [&](const Message& other) {
      return std::abs(one.excess + other.excess - 2 * *shift_) < 2 * link.tolerance();
    };
    const double size = std::abs(one.excess - *shift_);
    if (size > least && std::ranges::any_of(unlike_[1], mirrors)) return size;
  }
  return std::nullopt;
}

// A blip of just the reroute's size makes the old path look new one way, and the new look old the other. But
// where both ways change together, no message takes the old path after one has crossed by the new.
bool RerouteWatch::took_old_path_after_new(const LinkFilter& link) const {
  const auto crossed_before = [&](const Message& each) {
    return std::abs(each.excess - *shift_) < link.tolerance() &&
           each.left + to_nanos(link.one_way()) < std::ranges::max(on_old_path_);
  };
  return std::ranges::any_of(unlike_,
                             [&](const auto& way) { return std::ranges::any_of(way, crossed_before); });
}

void RerouteWatch::forget_old_path(const LinkFilter& link) {
  const auto is_old = [&](const Message& each) { return std::abs(each.excess) <= link.tolerance(); };
  for (auto& way : unlike_) {
    const auto end = std::remove_if(way.begin(), way.end(), is_old);
    way.erase(end, way.end());
  }
}

}  // namespace fabric::clock
