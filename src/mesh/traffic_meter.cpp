#include "mesh/traffic_meter.h"

#include <algorithm>
#include <utility>

#include "base/time/rate.h"
#include "plant/figure_step.h"

namespace fabric {
namespace {

constexpr Nanos kLostTouch = 1s;   // with no hello and little media, the link was down, which is no loss
constexpr Nanos kIdleSpell = 3s;   // after which only the Syncs speak for a link
constexpr Nanos kRateWindow = 1s;  // a hundred slots, so that one more or less hardly shows
constexpr std::int32_t kMostBetweenHellos = 1 << 22;  // datagrams: 50 Gbit

// A link that only loses must not pass for a full one, or takes would be refused for nothing. So it must
// queue too, and lose more than repair is meant for.
constexpr std::int64_t kFullLosesOneIn = 12;

// Only traffic can show that a limit has gone, and admission keeps that away. So it is tried again after
// this.
constexpr Nanos kRateMemory = 10s;

}  // namespace

void TrafficMeter::on_hello(LocalTime now, std::uint32_t datagrams_sent) {
  std::int64_t sent = static_cast<std::int32_t>(datagrams_sent - std::exchange(said_, datagrams_sent));
  std::int64_t come =
      static_cast<std::int32_t>(tally_.live_datagrams - std::exchange(come_, tally_.live_datagrams));
  const Nanos pause = abs(now - std::exchange(greeted_, now));
  // A count that leaps is from a sender that has restarted, or in a hello that was overtaken.
  const bool leapt = sent < 0 || sent > kMostBetweenHellos;
  const SpansHeard::Count big = tally_.big.settle();
  if (std::exchange(leapt_, leapt) || leapt || (pause > kLostTouch && come < sent / 4)) {
    missing_.fill(lost_);
    window_ = {now, sent_, lost_, tally_.bytes};
    queued_ = false;
    return;
  }
  sent += big.sent;
  come += big.come;
  sent_ += sent;
  std::shift_right(missing_.begin(), missing_.end(), 1);
  missing_[0] = missing_[1] + sent - come;
  // A hello may overtake datagrams, which the next then finds to have come.
  if (const std::int64_t lost = std::ranges::min(missing_) - lost_; lost > 0 && sent > 0) {
    lost_ += lost;
    loss_.add({sent_, lost, pause * (std::min<std::int64_t>(lost, sent) - 1) / sent});
  }
  lost_ = std::min(lost_, std::ranges::max(missing_));  // or duplicates would hide later losses
  loss_.pass(sent_);
  if (sent > 0) busy_at_ = now;
  if (loss_.ppm() > 0 && abs(now - busy_at_) > kIdleSpell) loss_ = {};
}

bool TrafficMeter::drops_since_hello(std::int32_t sync_loss_ppm) const {
  const auto [sent, come] = tally_.big.unsettled();
  return (sent - come) * kFullLosesOneIn > sent ||
         (tally_.live_datagrams != come_ && sync_loss_ppm * kFullLosesOneIn > 1'000'000);
}

void TrafficMeter::judge_rate(LocalTime now, bool queued, std::int32_t sync_loss_ppm) {
  queued_ = queued_ && queued;
  if (abs(now - window_.at) < kRateWindow) return;
  const Mark from = std::exchange(window_, {now, sent_, missing_[0], tally_.bytes});
  const std::int64_t carried = scale_ceil(static_cast<std::int64_t>(8 * (window_.bytes - from.bytes)),
                                          kNanosPerSecond, abs(now - from.at).count());
  const bool drops = greeted_ > from.at
                         ? (window_.missing - from.missing) * kFullLosesOneIn > sent_ - from.sent
                         : drops_since_hello(sync_loss_ppm);
  const bool full = std::exchange(queued_, true) && drops;
  const bool differs = std::abs(carried - rate_) > rate_ / 10;
  if (full) {
    full_at_ = now;
    if (differs) rate_ = kRateStep * scale_ceil(carried, 1, kRateStep);
  } else if ((differs && carried > rate_) || abs(now - full_at_) > kRateMemory) {
    rate_ = 0;
  }
}

}  // namespace fabric
