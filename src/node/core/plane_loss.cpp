#include "node/core/plane_loss.h"

#include <algorithm>
#include <utility>

namespace fabric {
namespace {

// Gaps last only until they are past use, so this many is heavy loss, which the earlier ones will show.
constexpr std::size_t kMostOpenGaps = 256;

// The clock may have gone back since.
bool is_within(Nanos span, PlantTime then, PlantTime now) { return abs(now - then) < span; }

}  // namespace

PacketNumber PlaneLoss::note_jump(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet) {
  if (previous == PacketNumber{}) return packet;  // its first since the join
  Leg& leg = watches_[flow][static_cast<int>(plane)];
  leg.highest = std::max(leg.highest, previous);
  // One that fills no gap is a copy, or its sender's clock has gone back.
  if (packet <= leg.highest) return fill(leg, packet) ? std::max(previous, packet) : packet;
  if (packet > leg.highest + 1 && leg.gaps.size() < kMostOpenGaps)
    leg.gaps.push_back({leg.highest + 1, packet});
  leg.highest = packet;
  for (const Range& range : leg.backfilled) {
    for (PacketNumber each = std::max(range.first, previous); each < std::min(range.end, packet); ++each)
      fill(leg, each);
  }
  return packet;
}

void PlaneLoss::note_backfill(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet) {
  if (previous == PacketNumber{}) return;
  if (packet <= previous) {
    if (const auto found = watches_.find(flow); found != watches_.end())
      fill(found->second[static_cast<int>(plane)], packet);
    return;
  }
  std::vector<Range>& ranges = watches_[flow][static_cast<int>(plane)].backfilled;
  if (!ranges.empty() && ranges.back().end == packet) {
    ++ranges.back().end;
  } else if (ranges.size() < kMostOpenGaps) {
    ranges.push_back({packet, packet + 1});
  }
}

bool PlaneLoss::fill(Leg& leg, PacketNumber packet) {
  auto gap = std::ranges::upper_bound(leg.gaps, packet, {}, &Range::end);
  if (gap == leg.gaps.end() || packet < gap->first) return false;
  const Range before{gap->first, packet};
  gap->first = packet + 1;
  if (gap->first == gap->end) gap = leg.gaps.erase(gap);
  if (before.first < before.end) leg.gaps.insert(gap, before);
  return true;
}

bool PlaneLoss::settle(PlantTime now, Watch& watch, const Subject& subject) {
  const auto is_past_use = [&](const Range& range) {
    return subject.feed->packing().packet_start(range.end) + subject.useful_for <= now;
  };
  // Numbers from the future were given or read by a clock that was wrong, and would never be past use.
  const auto is_ahead = [&](const Leg& leg) {
    PacketNumber furthest = leg.highest;
    for (const Range& range : leg.backfilled) furthest = std::max(furthest, range.end);
    return subject.feed->packing().packet_start(furthest) > now + subject.useful_for;
  };
  bool watched = false;
  for (std::size_t plane = 0; plane < watch.size(); ++plane) {
    Leg& leg = watch[plane];
    if (subject.feed == nullptr || is_ahead(leg)) leg = {.lost_at = leg.lost_at, .lossy = leg.lossy};
    auto gap = leg.gaps.begin();
    for (; gap != leg.gaps.end() && is_past_use(*gap); ++gap) {
      if (subject.feed->next_present(gap->first, gap->end) == gap->end) continue;
      lost_[plane] += gap->end - gap->first;
      leg.lossy = is_within(kMemory, std::exchange(leg.lost_at, now), now);
      if (leg.lossy) lossy_at_[plane] = lossy_from_[subject.origin][plane] = now;
    }
    leg.gaps.erase(leg.gaps.begin(), gap);
    std::erase_if(leg.backfilled, is_past_use);
    watched |= !leg.gaps.empty() || !leg.backfilled.empty() || is_within(kMemory, leg.lost_at, now);
  }
  return watched;
}

bool PlaneLoss::is_losing(ProcessId origin, Plane plane, Watched watched, PlantTime now) const {
  const auto index = static_cast<std::size_t>(plane);
  if (is_within(kDoubt, watched.since, now) && is_within(kDoubt, lossy_at_[index], now)) return true;
  const auto found = lossy_from_.find(origin);
  const Nanos doubt = is_within(kDoubt, watched.silent_at, now) ? kMemory : kDoubt;
  return found != lossy_from_.end() && is_within(doubt, found->second[index], now);
}

void PlaneLoss::count(const CounterSink& sink) const {
  sink("packets_lost_red", lost_[static_cast<int>(Plane::red)]);
  sink("packets_lost_blue", lost_[static_cast<int>(Plane::blue)]);
}

}  // namespace fabric
