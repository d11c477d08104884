#include "node/core/drop_record.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "node/core/plane_trust.h"

namespace fabric {
namespace {

// A link's figure may be half of the truth. Chance then runs this far ahead of four times the figure about
// once in 20,000 drops.
constexpr double kTimesTheFigure = 4;
constexpr double kMostDropsAhead = 8;

}  // namespace

void DropRecord::note(const Drop& drop) {
  assert(drop.first < drop.end);
  const auto sent = static_cast<double>(std::abs(drop.end - std::exchange(last_end_, drop.end)));
  if (drop.length > Leg::kSilence) {
    unexpected_at_ = drop.at;
    return;
  }
  // Packets are lost a datagram at a time, so drops are counted, each taken to be of this one's size.
  const double allowed = kTimesTheFigure * expected_ * sent / static_cast<double>(drop.end - drop.first);
  excess_ = std::clamp(excess_ + 1 - allowed, 0.0, kMostDropsAhead);
  if (excess_ == kMostDropsAhead) unexpected_at_ = drop.at;
  if (const Nanos age = abs(drop.at - period_from_); age >= PlaneTrust::kMemory) {
    longest_before_ = age < 2 * PlaneTrust::kMemory ? longest_ : 0ns;
    longest_ = 0ns;
    period_from_ = drop.at;
  }
  longest_ = std::max(longest_, drop.length);
}

bool DropRecord::is_as_expected(PlantTime now) const {
  return abs(now - unexpected_at_) >= PlaneTrust::kDoubt;
}

Nanos DropRecord::longest(PlantTime now) const {
  const Nanos age = abs(now - period_from_);
  if (age < PlaneTrust::kMemory) return std::max(longest_, longest_before_);
  return age < 2 * PlaneTrust::kMemory ? longest_ : 0ns;
}

Nanos DropRecord::watched_for(PlantTime now) {
  if (watched_from_ == PlantTime{} || now < watched_from_) watched_from_ = now;
  return now - watched_from_;
}

}  // namespace fabric
