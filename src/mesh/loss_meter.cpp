#include "mesh/loss_meter.h"

#include <algorithm>
#include <cassert>

namespace fabric {
namespace {

// After a longer silence the link was down, or its far end has restarted with new numbers. Neither is loss.
constexpr Nanos kLongestLoss = 160ms;
constexpr int kMostInABurst = 100;

// Jitter reorders messages. None is taken for lost until this many later ones have been sent.
constexpr int kOvertakers = 8;

// A cut or two is no rate. Sixteen gaps give one within about a quarter.
constexpr std::size_t kFewestGaps = 4;
constexpr std::size_t kGapsKept = 16;

// A steady loss leaves a pause of this many usual ones once in 3,000 times, so such a pause ends it.
constexpr int kCleanSpell = 8;

// Every process hears of a new figure, so the noise of counting must not move it.
bool differs_plainly(std::int64_t a, std::int64_t b) { return 2 * std::max(a, b) > 3 * std::min(a, b); }

}  // namespace

void LossMeter::add(const clock::SyncArrival& sync) {
  const clock::SyncArrival before = newest_.value_or(sync);
  const int advance = static_cast<std::int16_t>(sync.sequence - before.sequence);
  const Nanos pause = abs(sync.time - before.time);
  if (!newest_ || std::abs(advance) > kMostInABurst || pause > kLongestLoss) {
    newest_ = sync;
    return;
  }
  if (advance <= 0) {
    const auto gap = std::ranges::lower_bound(open_, sent_ + advance, {}, &LossFigure::Gap::sent);
    if (gap != open_.end() && gap->sent != sent_ + advance && --gap->lost == 0) open_.erase(gap);
    return;
  }
  newest_ = sync;
  sent_ += advance;
  if (advance > 1) open_.push_back({sent_, advance - 1, pause * (advance - 2) / advance});
  for (; !open_.empty() && sent_ - open_.front().sent >= kOvertakers; open_.pop_front())
    figure_.add(open_.front());
  figure_.pass(sent_ - kOvertakers);
}

void LossFigure::pass(std::int64_t sent) {
  if (gaps_.size() < kFewestGaps) return;
  const std::int64_t usual = (gaps_.back().sent - gaps_.front().sent) / (std::ssize(gaps_) - 1);
  if (sent - gaps_.back().sent > kCleanSpell * usual) *this = {};
}

// The oldest gap only marks where the count begins.
void LossFigure::add(const Gap& gap) {
  assert(gaps_.empty() || gap.sent > gaps_.back().sent);
  gaps_.push_back(gap);
  if (gaps_.size() > kGapsKept) gaps_.pop_front();
  if (gaps_.size() < kFewestGaps) return;
  std::int64_t lost = -gaps_.front().lost;
  Nanos length{0};
  for (const Gap& each : gaps_) {
    lost += each.lost;
    length += each.length;
  }
  const std::int64_t sent = gap.sent - gaps_.front().sent;
  const auto ppm = static_cast<std::int32_t>(std::min(lost, sent) * 1'000'000 / sent);
  const Nanos burst = std::chrono::round<std::chrono::milliseconds>(length / std::ssize(gaps_));
  if (!differs_plainly(ppm, ppm_) && !differs_plainly((burst + 4ms).count(), (burst_ + 4ms).count())) return;
  ppm_ = ppm;
  burst_ = burst;
}

}  // namespace fabric
