#include "node/core/feed.h"

#include <algorithm>

#include "base/wire/anc.h"

namespace fabric {
namespace {

// Beyond this the processor's own prefetcher has seen the pattern.
constexpr std::size_t kLongestPrefetch = 2048;

// A sender that is further ahead than this many rings keeps another time, and must not empty the feed.
constexpr std::int64_t kFurthestLead = 256;

std::size_t data_size(const std::uint8_t* payload) {
  return wire::kAncHeaderBytes + wire::get16(payload + 2);
}

}  // namespace

Feed::Feed(const Packing& packing, Nanos retention, PacketNumber first)
    : newest_(first - 1), packet_bytes_(packing.packet_bytes()), packing_(&packing) {
  lengthen(retention);
}

// The ring is not cleared, which would hold up playout for milliseconds when a salvo opens many long feeds.
void Feed::lengthen(Nanos retention) {
  const std::int64_t units = scale_ceil(retention.count(), 1, frame_period(packing_->unit_rate()).count());
  const auto reach = static_cast<std::uint32_t>(units * packing_->packets_per_unit());
  if (reach <= reach_) return;
  const Free free{std::pmr::get_default_resource(), std::size_t{reach} * packet_bytes_};
  Ring ring(static_cast<std::uint8_t*>(free.resource->allocate(free.size)), free);
  for (const Stretch& stretch : stretches_) {
    for (PacketNumber packet = stretch.first(); packet < stretch.end; ++packet) {
      std::memcpy(ring.get() + static_cast<std::uint64_t>(packet.value) % reach * packet_bytes_,
                  ring_.get() + offset_of(packet), packet_bytes_);
    }
  }
  ring_ = std::move(ring);
  reach_ = reach;
}

Feed::Stretches::const_iterator Feed::stretch_from(PacketNumber packet) const {
  return std::upper_bound(stretches_.begin(), stretches_.end(), packet,
                          [](PacketNumber number, const Stretch& stretch) { return number < stretch.end; });
}

PacketNumber Feed::next_missing(PacketNumber packet) const {
  for (auto at = stretch_from(packet); at != stretches_.end() && at->first() <= packet; ++at)
    packet = at->end;
  return packet;
}

PacketNumber Feed::next_present(PacketNumber packet, PacketNumber end) const {
  const auto at = stretch_from(packet);
  return at == stretches_.end() ? end : std::min(end, std::max(packet, at->first()));
}

void Feed::expect_store(const wire::Run& run) const {
  const PacketNumber first = number_of(run.first);
  if (first + run.count <= newest_ + 1) return;
  const std::size_t at = offset_of(first);
  prefetch<true>(ring_.get() + at, std::min({run.size(), ring_bytes() - at, kLongestPrefetch}));
}

void Feed::expect_copy(const FrameParts& parts) const {
  const std::size_t at = offset_of(parts.first);
  const std::size_t size =
      packing_->format().essence == Essence::data ? kCacheLine : (parts.end - parts.first) * packet_bytes_;
  prefetch(ring_.get() + at, std::min({size, ring_bytes() - at, kLongestPrefetch}));
}

bool Feed::is_sound(const wire::Run& run) const {
  if (packing_->format().essence != Essence::data) return run.packet_bytes == packet_bytes_;
  if (run.packet_bytes < wire::kAncHeaderBytes || run.packet_bytes > packet_bytes_) return false;
  for (std::size_t at = 0; at < run.size(); at += run.packet_bytes) {
    if (data_size(run.data + at) != run.packet_bytes) return false;
  }
  return true;
}

Arrival Feed::store(const wire::Run& run, ClockLedger& ledger, Copies* later) {
  const PacketNumber first = number_of(run.first);
  const PacketNumber end = first + run.count;
  if (end <= oldest()) return Arrival::late;
  if (first <= newest_ && next_missing(std::max(first, oldest())) >= end) return Arrival::repeated;
  if (!is_sound(run) || first - newest_ > kFurthestLead * reach_) return Arrival::malformed;

  const ClockStamp stamp{run.stamp};
  ledger.note(stamp);
  if (end - 1 > newest_) advance_to(end - 1);
  for (PacketNumber from = next_missing(std::max(first, oldest())); from < end;) {
    const PacketNumber to = next_present(from, end);
    write(from, run.part(from - first, to - from), later);
    note(from, to, stamp);
    from = to == end ? end : next_missing(to);
  }
  return Arrival::stored;
}

// Forgets what the packets up to `newest` take the place of.
void Feed::advance_to(PacketNumber newest) {
  newest_ = newest;
  if (!stretches_.empty() && stretches_.front().end <= oldest())
    stretches_.erase(stretches_.begin(), stretch_from(oldest()));
  if (stretches_.empty()) return;
  Stretch& front = stretches_.front();
  front.count = std::min<std::int64_t>(front.count, front.end - oldest());
}

void Feed::write(PacketNumber first, const wire::Run& run, Copies* later) {
  if (run.packet_bytes != packet_bytes_) {  // data, which seldom fills its place
    for (std::size_t i = 0; i < run.count; ++i)
      copy_short(ring_.get() + offset_of(first + i), run.part(i, 1).bytes());
    return;
  }
  const std::size_t at = offset_of(first);
  const std::size_t before_wrap = std::min(run.size(), ring_bytes() - at);
  const auto put = [later](std::uint8_t* to, Bytes from) {
    later != nullptr ? later->add(to, from) : copy_short(to, from);
  };
  put(ring_.get() + at, run.bytes().first(before_wrap));
  if (before_wrap < run.size()) put(ring_.get(), run.bytes().subspan(before_wrap));
}

void Feed::note(PacketNumber first, PacketNumber end, const ClockStamp& stamp) {
  auto at = stretches_.begin() + (stretch_from(first) - stretches_.cbegin());
  const auto count = static_cast<std::uint32_t>(end - first);
  if (at != stretches_.begin() && at[-1].end == first && at[-1].stamp.claim() == stamp.claim()) {
    --at;
    at->end = end;
    at->count += count;
  } else {
    at = stretches_.insert(at, {end, count, stamp});
  }
  if (at + 1 != stretches_.end() && at[1].first() == end && at[1].stamp.claim() == stamp.claim()) {
    at[1].count += at->count;
    stretches_.erase(at);
  }
}

void Feed::keep_near(PacketNumber expected) {
  if (std::abs(expected - newest_) <= 2 * std::int64_t{reach_}) return;
  stretches_.clear();
  newest_ = expected - reach_ / 2;
}

Mark Feed::check(const FrameParts& parts, StampSpan& stamps) const {
  if (parts.first < oldest()) return Mark::missing;
  auto at = stretch_from(parts.first);
  if (at == stretches_.end() || at->first() >= parts.end) return Mark::missing;
  stamps = {};
  for (PacketNumber next = parts.first; next < parts.end; next = at++->end) {
    if (at == stretches_.end() || at->first() > next) return Mark::incomplete;
    stamps.add(at->stamp);
  }
  return Mark::none;
}

std::size_t Feed::copy(const FrameParts& parts, MutableBytes out) const {
  const std::size_t at = offset_of(parts.first) + parts.skip;
  const Essence essence = packing_->format().essence;
  const std::size_t size = essence == Essence::audio   ? parts.bytes
                           : essence == Essence::video ? packing_->unit_bytes()
                                                       : data_size(ring_.get() + at);
  const std::size_t before_wrap = std::min(size, ring_bytes() - at);
  std::memcpy(out.data(), ring_.get() + at, before_wrap);
  if (size > before_wrap) std::memcpy(&out[before_wrap], ring_.get(), size - before_wrap);
  return size;
}

}  // namespace fabric
