#include "node/core/plane_loss.h"

#include <algorithm>

namespace fabric {
namespace {

// Gaps last only until they are overdue, so this many is heavy loss, which the earlier ones will show.
constexpr std::size_t kMostOpenGaps = 256;

// A feed has forgotten the start of a long gap, so only its end is looked up.
constexpr std::int64_t kGapPacketsSought = 64;

bool has_any(const Feed& feed, PacketNumber first, PacketNumber end) {
  for (PacketNumber packet = std::max(first, end - kGapPacketsSought); packet < end; ++packet) {
    if (feed.has(packet)) return true;
  }
  return false;
}

// The clock may have gone back since.
bool is_recent_loss(PlantTime lost_at, PlantTime now) { return abs(now - lost_at) < PlaneLoss::kDoubt; }

}  // namespace

void PlaneLoss::note_jump(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet) {
  if (previous == PacketNumber{}) return;  // its first since the join
  Leg& leg = watches_[flow][static_cast<int>(plane)];
  leg.highest = std::max(leg.highest, previous);
  if (packet <= leg.highest) return fill(leg, packet);
  if (packet > leg.highest + 1 && leg.gaps.size() < kMostOpenGaps)
    leg.gaps.push_back({leg.highest + 1, packet});
  leg.highest = packet;
}

void PlaneLoss::note_backfill(FlowId flow, Plane plane, PacketNumber packet) {
  if (const auto found = watches_.find(flow); found != watches_.end())
    fill(found->second[static_cast<int>(plane)], packet);
}

void PlaneLoss::fill(Leg& leg, PacketNumber packet) {
  auto gap = std::ranges::upper_bound(leg.gaps, packet, {}, &Gap::end);
  if (gap == leg.gaps.end() || packet < gap->first) return;
  const Gap before{gap->first, packet};
  gap->first = packet + 1;
  if (gap->first == gap->end) gap = leg.gaps.erase(gap);
  if (before.first < before.end) leg.gaps.insert(gap, before);
}

bool PlaneLoss::settle(PlantTime now, Watch& watch, const Subject& subject) {
  bool watched = false;
  for (std::size_t plane = 0; plane < watch.size(); ++plane) {
    Leg& leg = watch[plane];
    if (subject.feed == nullptr) leg = {.lost_at = leg.lost_at};
    auto gap = leg.gaps.begin();
    for (; gap != leg.gaps.end(); ++gap) {
      if (subject.feed->packing().packet_start(gap->end) + subject.overdue_after > now) break;
      if (!has_any(*subject.feed, gap->first, gap->end)) continue;
      lost_[plane] += gap->end - gap->first;
      leg.lost_at = now;
    }
    leg.gaps.erase(leg.gaps.begin(), gap);
    watched |= !leg.gaps.empty() || is_recent_loss(leg.lost_at, now);
  }
  return watched;
}

bool PlaneLoss::is_losing(FlowId flow, Plane plane, PlantTime now) const {
  const auto found = watches_.find(flow);
  return found != watches_.end() && is_recent_loss(found->second[static_cast<int>(plane)].lost_at, now);
}

void PlaneLoss::count(const CounterSink& sink) const {
  sink("packets_lost_red", lost_[static_cast<int>(Plane::red)]);
  sink("packets_lost_blue", lost_[static_cast<int>(Plane::blue)]);
}

}  // namespace fabric
