#include "node/core/feed.h"

#include <algorithm>
#include <bit>

#include "base/wire/rtp.h"
#include "base/wire/video.h"

namespace fabric {
namespace {

constexpr std::size_t kDataHeaderBytes = 8;

// Beyond this the processor's own prefetcher has seen the pattern.
constexpr std::size_t kLongestPrefetch = 2048;

std::size_t data_size(const std::uint8_t* payload) { return kDataHeaderBytes + wire::get16(payload + 2); }

}  // namespace

FeedShelf::FeedShelf(const Format& format, Nanos retention, std::size_t data_bytes)
    : packing_(format, data_bytes),
      units_(std::bit_ceil<std::size_t>(retention / frame_period(packing_.unit_rate()) + 2)),
      records_(std::bit_ceil<std::size_t>(units_ * packing_.packets_per_unit())),
      reach_((units_ - 1) * packing_.packets_per_unit()) {}

FeedShelf::Block FeedShelf::take() {
  const std::size_t size = records_ + units_ * packing_.unit_bytes() / sizeof(Record) + 1;
  if (spare_.empty()) {
    // Clearing the content too would hold up playout for milliseconds when a salvo opens many long feeds.
    Free free{.size = size};
    spare_.push_back(blocks_.emplace_back(free.allocator.allocate(size), free).get());
  }
  Block block(spare_.back(), Return{this});
  spare_.pop_back();
  std::uninitialized_fill_n(block.get(), records_, Record{});
  return block;
}

void Feed::expect_store(PacketNumber number) const {
  const std::int64_t unit = packing().unit_of(number);
  std::size_t size = packing().unit_bytes();
  std::size_t offset = 0;
  if (packing().format().essence == Essence::video) {
    size /= packing().packets_per_unit();
    offset = (number.value - unit * packing().packets_per_unit()) * size;
  } else if (packing().format().essence == Essence::data) {
    size = kCacheLine;
  }
  __builtin_prefetch(&record(number), 1);
  prefetch<true>(content(unit) + offset, size);
}

void Feed::expect_copy(const FrameParts& parts) const {
  const std::int64_t packets = std::min<std::int64_t>(parts.end - parts.first, kWindow);
  for (std::int64_t i = 0; i < packets; i += kCacheLine / sizeof(Record))
    __builtin_prefetch(&record(parts.first + i));
  __builtin_prefetch(&record(parts.end - 1));
  const Essence essence = packing().format().essence;
  const std::size_t size = essence == Essence::audio   ? parts.bytes
                           : essence == Essence::video ? packing().unit_bytes()
                                                       : kCacheLine;
  prefetch(content(packing().unit_of(parts.first)), std::min(size, kLongestPrefetch));
}

Arrival Feed::store(PacketNumber number, Bytes packet, ClockLedger& ledger) {
  const std::int64_t age = newest_ - number;
  if (age >= shelf().reach_) return Arrival::late;
  const std::optional<wire::RtpPacket> rtp = wire::parse_rtp(packet);
  if (!rtp) return Arrival::malformed;
  const Bytes stamp = wire::find_element(rtp->elements, wire::kStampElement);
  if (stamp.size() != ClockStamp::kBytes) return Arrival::malformed;
  if (!store_payload(packing().unit_of(number), rtp->header.timestamp, rtp->payload))
    return Arrival::malformed;

  Record& slot = record(number);
  slot.tag = tag_of(number);
  // Read in place: a copy could not be read back until the content's stores had reached the cache.
  const auto& claimed = *reinterpret_cast<const ClockStamp*>(stamp.data());
  ledger.note(claimed);
  slot.stamp = claimed;
  if (age < 0) {
    window_ = (-age < kWindow ? window_ << -age : 0) | 1;
    newest_ = number;
  } else if (age < kWindow) {
    window_ |= std::uint64_t{1} << age;
  }
  return Arrival::stored;
}

bool Feed::store_payload(std::int64_t unit, std::uint32_t timestamp, Bytes payload) {
  const Format& format = packing().format();
  const MutableBytes out(content(unit), packing().unit_bytes());
  const std::uint32_t ticks_in = timestamp - packing().timestamp(unit);
  if (format.essence == Essence::video) {
    const bool in_frame =
        ticks_in == 0 || (format.interlaced && ticks_in < frame_ticks({1}, format.rate).value);
    return in_frame && wire::unpack_video(format, payload, out) != 0;
  }
  const bool sized = format.essence == Essence::audio
                         ? payload.size() == out.size()
                         : payload.size() >= kDataHeaderBytes && payload.size() <= out.size() &&
                               payload.size() == data_size(payload.data());
  if (ticks_in != 0 || !sized) return false;
  copy_short(out.data(), payload);
  return true;
}

void Feed::keep_near(PacketNumber expected) {
  if (std::abs(expected - newest_) <= 2 * shelf().reach_) return;
  std::fill_n(block_.get(), shelf().records_, Record{});
  newest_ = expected - shelf().reach_ / 2;
  window_ = 0;
}

Mark Feed::check(const FrameParts& parts, StampSpan& stamps) const {
  if (parts.first > newest_ || newest_ - parts.first >= shelf().reach_) return Mark::missing;
  if (parts.end - 1 > newest_ && has(parts.first)) return Mark::incomplete;
  stamps = {};
  std::int64_t present = 0;
  for (PacketNumber packet = parts.first; packet < parts.end; ++packet) {
    const Record& slot = record(packet);
    if (slot.tag != tag_of(packet)) continue;
    stamps.add(slot.stamp);
    ++present;
  }
  if (present == parts.end - parts.first) return Mark::none;
  return present == 0 ? Mark::missing : Mark::incomplete;
}

std::size_t Feed::copy(const FrameParts& parts, MutableBytes out) const {
  const std::uint8_t* start = content(packing().unit_of(parts.first)) + parts.skip;
  const Essence essence = packing().format().essence;
  const std::size_t size = essence == Essence::audio   ? parts.bytes
                           : essence == Essence::video ? packing().unit_bytes()
                                                       : data_size(start);
  const std::size_t before_wrap = std::min<std::size_t>(size, content(-1) + packing().unit_bytes() - start);
  std::memcpy(out.data(), start, before_wrap);
  if (size > before_wrap) std::memcpy(&out[before_wrap], content(0), size - before_wrap);
  return size;
}

}  // namespace fabric
