// How a clock takes plant time from its host's disciplined clock, and when it will not.
#include <utility>

#include "clock/follower.h"

namespace fabric::clock {

bool Follower::watch_host(LocalTime now) {
  host_.poll(now);
  return on_host_ && !host_.time(now) && std::exchange(on_host_, false);
}

// Of two hosts that disagree, the one that the plant already follows wins, or else the better ranked.
bool Follower::host_is_refuted(const Estimate<BaseTime>& host, LocalTime now) const {
  const std::uint32_t own = ranking_.number_of(self_);
  return std::ranges::any_of(offers_, [&](const Offer& offer) {
    const Timescale& other = offer.timescale;
    if (!other.tenure.of_hosts() || other.tenure.root == own || !live(other, now)) return false;
    if (on_host_ && ranking_.as_host(own) < ranking_.as_host(other.tenure.root)) return false;
    return to_double(abs(other.base.value - host.value)) > host.error + other.base.error + other.doubt;
  });
}

void Follower::consider_host(LocalTime now, LocalTime confirmed) {
  const auto host = host_.time(now);
  if (!host) return;
  if (!host_is_refuted(*host, now)) return keep_host_time(*host, confirmed);
  ++host_refusals_;
  host_.suspect(now);
  on_host_ = false;
}

// As at any root, a beat is a time through which a link has confirmed the oscillator.
void Follower::keep_host_time(const Estimate<BaseTime>& host, LocalTime confirmed) {
  const BaseTime vouched = host.value_at(confirmed);
  const BaseTime beat =
      on_host_ && vouched - timescale_.beat < kBeatPeriod * 3 / 4 ? timescale_.beat : vouched;
  timescale_ = {.tenure = {.id = kHostTenure, .previous = kHostTenure, .root = ranking_.number_of(self_)},
                .beat = beat,
                .base = host};
  has_time_ = trusted_ = on_host_ = true;
  rooted_ = false;
  parent_.reset();
  checker_.reset();
  hops_ = 0;
  turn_flywheel(host.at);
}

}  // namespace fabric::clock
