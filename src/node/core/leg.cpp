#include "node/core/leg.h"

#include <algorithm>

namespace fabric {
namespace {

// Gaps last only until they are past use, so this many is heavy loss, which the earlier ones will show.
constexpr std::size_t kMostOpenGaps = 256;

// A sender waits for a clock that has gone back by less than a second, and no packet is overtaken by this.
constexpr Nanos kGoneBack = 500ms;

// A gap that so much media has passed is unlikely to be filled.
constexpr Nanos kOutOfOrder = 20ms;

Nanos length_of(const Packing& packing, PacketNumber first, PacketNumber end) {
  return packing.packet_start(end) - packing.packet_start(first);
}

}  // namespace

PacketNumber Leg::note_live(const Packing& packing, PacketNumber latest, Range run) {
  if (latest == PacketNumber{} || length_of(packing, run.end, latest) > kGoneBack) {
    *this = {};
    interrupted_ = latest != PacketNumber{};
    whole_from_ = run.first;
    return run.end - 1;
  }
  if (run.first <= latest) {
    close(run);
  } else if (gaps_.size() < kMostOpenGaps) {
    gaps_.push_back({latest + 1, run.first});
    for (const Range& range : backfilled_) close(range);
  }
  return std::max(latest, run.end - 1);
}

void Leg::note_backfill(PacketNumber latest, Range run) {
  if (latest == PacketNumber{}) return;
  close(run);
  run.first = std::max(run.first, latest + 1);
  if (run.first >= run.end) return;
  if (!backfilled_.empty() && backfilled_.back().end == run.first) {
    backfilled_.back().end = run.end;
  } else if (backfilled_.size() < kMostOpenGaps) {
    backfilled_.push_back(run);
  }
}

void Leg::close(Range range) {
  const auto first = std::ranges::upper_bound(gaps_, range.first, {}, &Range::end);
  const auto end = std::ranges::lower_bound(first, gaps_.end(), range.end, {}, &Range::first);
  if (first == end) return;
  const Range before{first->first, range.first};
  const Range after{range.end, end[-1].end};
  auto at = gaps_.erase(first, end);
  if (after.first < after.end) at = gaps_.insert(at, after);
  if (before.first < before.end) gaps_.insert(at, before);
}

std::uint64_t Leg::settle(const Feed& feed, PacketNumber useful_from, PacketNumber joined_by,
                          DropRecord* drops) {
  std::uint64_t lost = 0;
  auto gap = gaps_.begin();
  for (; gap != gaps_.end() && gap->end <= useful_from; ++gap) {
    const bool unasked = gap->end <= joined_by;
    if (!unasked && feed.next_present(gap->first, gap->end) != gap->end) {
      lost += gap->end - gap->first;
      latest_loss_ = {gap->first, length_of(feed.packing(), gap->first, gap->end)};
      if (drops != nullptr)
        drops->note({gap->first.value, gap->end.value, feed.packing().packet_start(gap->end - 1),
                     length_of(feed.packing(), gap->first, gap->end - 1)});
      interrupted_ = true;
      start_again(gap->end);
    } else if (unasked || length_of(feed.packing(), gap->first, gap->end) > kSilence) {
      start_again(gap->end);
    }
  }
  gaps_.erase(gaps_.begin(), gap);
  std::erase_if(backfilled_, [&](const Range& range) { return range.end <= useful_from; });
  return lost;
}

bool Leg::lacks(const Feed& feed, PacketNumber end) const {
  return std::ranges::any_of(gaps_, [&](const Range& gap) {
    return gap.first < end && feed.next_present(gap.first, gap.end) < std::min(gap.end, end);
  });
}

Nanos Leg::longest_open_gap(const Packing& packing) const {
  Nanos longest{0};
  for (const Range& gap : gaps_) longest = std::max(longest, length_of(packing, gap.first, gap.end - 1));
  return longest;
}

Nanos Leg::whole_for(const Packing& packing, PacketNumber latest) const {
  return length_of(packing, whole_from_, gaps_.empty() ? latest + 1 : gaps_.front().first);
}

bool Leg::blemished(const Packing& packing, PacketNumber latest) const {
  return interrupted_ || (!gaps_.empty() && length_of(packing, gaps_.front().first, latest) >= kOutOfOrder);
}

}  // namespace fabric
