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

void put(std::uint8_t* to, Bytes from, Copies* later) {
  if (later != nullptr) return later->add(to, from);
  from.size() < kLeastUncachedBytes ? copy_short(to, from) : copy_uncached(to, from);
}

}  // namespace

Feed::Feed(const Packing& packing, Nanos retention, PacketNumber first)
    : latest_{first, first},
      whole_from_(first),
      packet_bytes_(packing.packet_bytes()),
      compressed_(packing.format().compressed()),
      packing_(&packing) {
  if (compressed_) sizings_ = std::make_unique<std::vector<Sizing>>();
  lengthen(retention);
}

// The ring is not cleared, which would hold up playout for milliseconds when a salvo opens many long feeds.
void Feed::lengthen(Nanos retention) {
  const std::int64_t units = scale_ceil(retention.count(), 1, frame_period(packing_->unit_rate()).count());
  const auto reach = static_cast<std::uint32_t>(units * packing_->packets_per_unit());
  if (reach <= reach_) return;
  const Free free{std::pmr::get_default_resource(), std::size_t{reach} * packet_bytes_};
  Ring ring(static_cast<std::uint8_t*>(free.resource->allocate(free.size)), free);
  const PacketNumber from = next_present(first_of_use(), latest_.end);
  // A compressed frame's packets lie close together from its start, and so not each in its own place.
  const bool from_start = compressed_ && from < latest_.end;
  for (PacketNumber packet = from_start ? start_of({packing_->unit_of(from)}) : from; packet < latest_.end;
       ++packet) {
    std::memcpy(ring.get() + static_cast<std::uint64_t>(packet.value) % reach * packet_bytes_,
                ring_.get() + offset_of(packet), packet_bytes_);
  }
  std::erase_if(earlier_, [&](const Stretch& stretch) { return stretch.end <= from; });
  Stretch& front = earlier_.empty() ? latest_ : earlier_.front();
  front.first = std::max(front.first, from);
  whole_from_ = std::max(whole_from_, from);
  ring_ = std::move(ring);
  reach_ = reach;
}

// A compressed frame is of no use once the newest has begun to take its place in the ring.
PacketNumber Feed::first_of_use() const {
  return compressed_ ? start_of({packing_->unit_of(oldest() - 1) + 1}) : oldest();
}

const Feed::Stretch& Feed::stretch_from(PacketNumber packet) const {
  if (packet >= latest_.first) return latest_;
  const auto found = std::ranges::upper_bound(earlier_, packet, {}, &Stretch::end);
  return found == earlier_.end() ? latest_ : *found;
}

PacketNumber Feed::next_missing(PacketNumber packet) const {
  if (packet < oldest()) return packet;
  while (packet < whole_from_) {
    const Stretch& stretch = stretch_from(packet);
    if (stretch.first > packet) return packet;
    packet = stretch.end;
  }
  return std::max(packet, latest_.end);
}

PacketNumber Feed::next_present(PacketNumber packet, PacketNumber end) const {
  packet = std::max(packet, oldest());
  packet = std::max(packet, stretch_from(packet).first);
  return packet >= latest_.end ? end : std::min(packet, end);
}

void Feed::prefetch_store(const wire::Run& run) const {
  const PacketNumber first = number_of(run.first);
  if (first + run.count <= latest_.end) return;
  const std::size_t at = offset_of(first);
  prefetch(run.data, std::min(run.size(), kLongestPrefetch));
  if (run.size() < kLeastUncachedBytes)
    prefetch<true>(ring_.get() + at, std::min({run.size(), ring_bytes() - at, kLongestPrefetch}));
  if (stamp_of(run).claim() != latest_.stamp.claim())
    prefetch<true>(earlier_.data(), std::min(earlier_.size() * sizeof(Stretch), kLongestPrefetch));
}

void Feed::prefetch_copy(const FrameParts& parts) const {
  const std::size_t at = offset_of(parts.first);
  const std::size_t size =
      packing_->format().essence == Essence::data ? kCacheLine : (parts.end - parts.first) * packet_bytes_;
  prefetch(ring_.get() + at, std::min({size, ring_bytes() - at, kLongestPrefetch}));
  if (parts.first < latest_.first)
    prefetch(earlier_.data(), std::min(earlier_.size() * sizeof(Stretch), kLongestPrefetch));
}

bool Feed::is_sound(const wire::Run& run) const {
  if (compressed_) return run.packet_bytes <= packet_bytes_;
  if (run.is_train() && packing_->format().essence != Essence::video) return false;
  if (packing_->format().essence != Essence::data) return run.packet_bytes == packet_bytes_;
  if (run.packet_bytes < wire::kAncHeaderBytes || run.packet_bytes > packet_bytes_) return false;
  for (std::size_t at = 0; at < run.size(); at += run.packet_bytes) {
    if (data_size(run.data + at) != run.packet_bytes) return false;
  }
  return true;
}

// A sender that starts again may send the rest of a frame from other content. The two must not be mixed.
bool Feed::keeps_packet_size(PacketNumber first, const wire::Run& run) {
  std::vector<Sizing>& sizings = *sizings_;
  const std::int64_t last = packing_->unit_of(first + run.count - 1);
  for (std::int64_t frame = packing_->unit_of(first); frame <= last; ++frame) {
    if (const auto known = std::ranges::find(sizings, frame, &Sizing::frame); known != sizings.end()) {
      if (known->packet_bytes != run.packet_bytes) return false;
      continue;
    }
    std::erase_if(sizings, [&](const Sizing& each) { return start_of({each.frame + 1}) <= oldest(); });
    sizings.push_back({frame, run.packet_bytes});
  }
  return true;
}

Arrival Feed::store(const wire::Run& run, Copies* later) {
  const PacketNumber first = number_of(run.first);
  const PacketNumber end = first + run.count;
  if (end <= oldest()) return Arrival::late;
  PacketNumber from = next_missing(std::max(first, oldest()));
  if (from >= end) return Arrival::repeated;
  if (!is_sound(run) || first - latest_.end > kFurthestLead * reach_) return Arrival::malformed;
  if (compressed_ && !keeps_packet_size(first, run)) return Arrival::malformed;

  const ClockStamp& stamp = stamp_of(run);
  if (first == latest_.end && run.count <= reach_ && latest_.is_like(stamp, run.tag) && latest_.first < first)
      [[likely]] {
    write(first, run, later);
    latest_.end = end;
    return Arrival::stored;
  }
  tagged_ = tagged_ || run.tag != kUntagged;
  while (from < end) {
    const PacketNumber to = next_present(from, end);
    from = std::max(from, to - reach_);
    write(from, run.part(from - first, to - from), later);
    to > latest_.end ? append({from, to, stamp, run.tag}) : fill({from, to, stamp, run.tag});
    from = next_missing(to);
  }
  return Arrival::stored;
}

void Feed::write(PacketNumber first, const wire::Run& run, Copies* later) {
  if (compressed_) return write_coded(first, run, later);
  if (run.packet_bytes != packet_bytes_) {  // data, which seldom fills its place
    for (std::size_t i = 0; i < run.count; ++i)
      copy_short(ring_.get() + offset_of(first + i), run.part(i, 1).bytes());
    return;
  }
  if (run.is_train() || (packing_->packets_per_unit() > 1 && !lodgings_.empty()))
    return write_pictures(first, run, later);
  const std::size_t at = offset_of(first);
  const std::size_t before_wrap = std::min(run.size(), ring_bytes() - at);
  put(ring_.get() + at, run.bytes().first(before_wrap), later);
  if (before_wrap < run.size()) put(ring_.get(), run.bytes().subspan(before_wrap), later);
}

// The rest of a frame that is of no use would lie over the newest.
void Feed::write_coded(PacketNumber first, const wire::Run& run, Copies* later) {
  for (std::size_t done = std::max(first, first_of_use()) - first; done < run.count;) {
    const FrameNumber frame{packing_->unit_of(first + done)};
    const std::size_t end = std::min<std::size_t>(start_of(frame + 1) - first, run.count);
    std::uint8_t* to = place_of(frame) + (first + done - start_of(frame)) * run.packet_bytes;
    const std::size_t together = run.is_train() ? 1 : end - done;
    for (; done < end; done += together, to += together * run.packet_bytes)
      put(to, {run.data + done * run.stride(), together * run.packet_bytes}, later);
  }
}

// A room has no space for the padding of a picture's last packet.
void Feed::write_pictures(PacketNumber first, const wire::Run& run, Copies* later) {
  const std::size_t size = packing_->unit_bytes();
  for (std::size_t done = 0; done < run.count;) {
    const FrameNumber frame{packing_->unit_of(first + done)};
    std::uint8_t* const picture = place_of(frame);
    const std::size_t end = std::min<std::size_t>(start_of(frame + 1) - first, run.count);
    for (std::size_t at = (first + done - start_of(frame)) * packet_bytes_; done < end;
         ++done, at += packet_bytes_) {
      if (at < size)
        put(picture + at, {run.data + done * run.stride(), std::min<std::size_t>(packet_bytes_, size - at)},
            later);
    }
  }
}

std::uint8_t* Feed::place_of(FrameNumber frame) const {
  const auto lodging = std::ranges::find(lodgings_, frame, &Lodging::frame);
  return lodging != lodgings_.end() ? lodging->room : ring_.get() + offset_of(start_of(frame));
}

bool Feed::may_lodge(FrameNumber frame) const {
  return start_of(frame) >= latest_.end && std::ranges::count(lodgings_, frame, &Lodging::frame) == 0;
}

bool Feed::needs(const std::uint8_t* room) const {
  const auto lodging = std::ranges::find(lodgings_, room, &Lodging::room);
  return lodging != lodgings_.end() && start_of(lodging->frame + 1) > oldest();
}

// Only what is within reach, since the oldest picture shares its place in the ring with the newest.
std::pair<MutableBytes, const std::uint8_t*> Feed::leave(const std::uint8_t* room) {
  const auto lodging = std::ranges::find(lodgings_, room, &Lodging::room);
  if (lodging == lodgings_.end()) return {};
  const PacketNumber first = start_of(lodging->frame);
  lodgings_.erase(lodging);
  const auto bytes_before = [&](PacketNumber packet) {
    const std::int64_t packets = std::clamp<std::int64_t>(packet - first, 0, packing_->packets_per_unit());
    return std::min<std::size_t>(packets * packet_bytes_, packing_->unit_bytes());
  };
  const std::size_t from = bytes_before(oldest());
  return {{ring_.get() + offset_of(first) + from, bytes_before(latest_.end) - from}, room + from};
}

void Feed::append(const Stretch& stretch) {
  if (stretch.first == latest_.end && latest_.is_like(stretch.stamp, stretch.tag)) {
    latest_.end = stretch.end;
    return;
  }
  whole_from_ = stretch.first > latest_.end ? stretch.first : std::min(whole_from_, stretch.first);
  if (latest_.first < latest_.end) earlier_.push_back(latest_);
  latest_ = stretch;
  earlier_.erase(earlier_.begin(), std::ranges::upper_bound(earlier_, oldest(), {}, &Stretch::end));
}

void Feed::fill(const Stretch& stretch) {
  auto at = std::ranges::upper_bound(earlier_, stretch.first, {}, &Stretch::end);
  if (at != earlier_.begin() && at[-1].end == stretch.first && at[-1].is_like(stretch.stamp, stretch.tag)) {
    (--at)->end = stretch.end;
  } else {
    at = earlier_.insert(at, stretch);
  }
  for (++at; at != earlier_.begin() && at[-1].end == whole_from_; --at) whole_from_ = at[-1].first;
}

void Feed::keep_near(PacketNumber expected) {
  if (std::abs(expected - newest()) <= 2 * std::int64_t{reach_}) return;
  earlier_.clear();
  if (compressed_) sizings_->clear();
  lodgings_.clear();  // a room that has been published must never be written again
  whole_from_ = latest_.first = latest_.end = expected - reach_ / 2;
}

Mark Feed::check(const FrameParts& parts, StampSpan& stamps) const {
  if (parts.first < oldest()) return Mark::missing;
  if (next_missing(parts.first) < parts.end)
    return next_present(parts.first, parts.end) == parts.end ? Mark::missing : Mark::incomplete;
  stamps = StampSpan(stamps.clock());
  for (PacketNumber next = parts.first; next < parts.end;) {
    const Stretch& stretch = stretch_from(next);
    stamps.add(stretch.stamp);
    next = stretch.end;
  }
  return Mark::none;
}

bool Feed::has_other_stream(const FrameParts& parts, StreamTag named) const {
  for (PacketNumber next = next_present(parts.first, parts.end); next < parts.end;) {
    const Stretch& stretch = stretch_from(next);
    if (is_other_stream(named, stretch.tag)) return true;
    next = next_present(stretch.end, parts.end);
  }
  return false;
}

std::size_t Feed::coded_size(const FrameParts& parts) const {
  return std::min<std::size_t>(wire::get32(ring_.get() + offset_of(parts.first)), packing_->unit_bytes());
}

Bytes Feed::picture(FrameNumber frame) const {
  return {place_of(frame) + packing_->length_bytes(),
          compressed_ ? coded_size({start_of(frame)}) : packing_->unit_bytes()};
}

std::size_t Feed::copy(const FrameParts& parts, MutableBytes out, bool reads_back) const {
  const std::size_t at = offset_of(parts.first) + parts.skip + packing_->length_bytes();
  const Essence essence = packing_->format().essence;
  const std::size_t size = essence == Essence::audio   ? parts.bytes
                           : compressed_               ? coded_size(parts)
                           : essence == Essence::video ? packing_->unit_bytes()
                                                       : data_size(ring_.get() + at);
  const std::size_t before_wrap = std::min(size, ring_bytes() - at);
  const auto copy_part = [&](std::uint8_t* to, Bytes from) {
    reads_back || from.size() < kLeastUncachedBytes ? copy_short(to, from) : copy_uncached(to, from);
  };
  copy_part(out.data(), {ring_.get() + at, before_wrap});
  if (size > before_wrap) copy_part(&out[before_wrap], {ring_.get(), size - before_wrap});
  return size;
}

}  // namespace fabric
