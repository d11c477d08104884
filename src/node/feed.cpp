#include "node/feed.h"

#include <algorithm>
#include <bit>

#include "wire/rtp.h"
#include "wire/video.h"

namespace fabric {
namespace {

constexpr std::size_t kDataHeaderBytes = 8;

std::size_t data_size(const std::uint8_t* payload) { return kDataHeaderBytes + wire::get16(payload + 2); }

}  // namespace

void Feed::open(const Cadence& cadence, Nanos retention, PacketNumber first) {
  const std::size_t units = std::bit_ceil<std::size_t>(retention / frame_period(cadence.unit_rate()) + 2);
  cadence_ = &cadence;
  unit_mask_ = units - 1;
  unit_bytes_ = cadence.unit_bytes();
  reach_ = (units - 1) * cadence.packets_per_unit();
  records_.assign(std::bit_ceil<std::size_t>(units * cadence.packets_per_unit()), Record{});
  record_mask_ = records_.size() - 1;
  content_.resize(units * unit_bytes_);
  newest_ = first - 1;
  window_ = 0;
  noted_ = {};
  complete_first_ = complete_end_ = {};
}

Arrival Feed::store(PacketNumber number, Bytes packet, ClockLedger& ledger) {
  const std::int64_t age = newest_ - number;
  if (age >= reach_) return Arrival::late;
  const std::optional<wire::RtpPacket> rtp = wire::parse_rtp(packet);
  if (!rtp) return Arrival::malformed;
  const Bytes stamp = wire::find_element(rtp->elements, wire::kStampElement);
  if (stamp.size() != ClockStamp::kBytes) return Arrival::malformed;
  if (!store_payload(cadence_->unit_of(number), rtp->header.timestamp, rtp->payload))
    return Arrival::malformed;

  if (std::memcmp(stamp.data(), noted_.bytes.data(), ClockStamp::kBytes) != 0) {
    std::memcpy(noted_.bytes.data(), stamp.data(), ClockStamp::kBytes);
    ledger.note(noted_);
  }
  Record& slot = record(number);
  slot.tag = tag_of(number);
  std::memcpy(slot.stamp.bytes.data(), stamp.data(), ClockStamp::kBytes);
  if (age < 0) {
    window_ = (-age < kWindow ? window_ << -age : 0) | 1;
    newest_ = number;
  } else if (age < kWindow) {
    window_ |= std::uint64_t{1} << age;
  }
  return Arrival::stored;
}

bool Feed::store_payload(std::int64_t unit, std::uint32_t timestamp, Bytes payload) {
  const Format& format = cadence_->format();
  const MutableBytes out(&content_[position(unit)], unit_bytes_);
  const std::uint32_t ticks_in = timestamp - cadence_->timestamp(unit);
  if (format.essence == Essence::video) {
    const bool in_frame =
        ticks_in == 0 || (format.interlaced && ticks_in < frame_ticks({1}, format.rate).value);
    return in_frame && wire::unpack_video(format, payload, out).has_value();
  }
  const bool sized = format.essence == Essence::audio
                         ? payload.size() == out.size()
                         : payload.size() >= kDataHeaderBytes && payload.size() <= out.size() &&
                               payload.size() == data_size(payload.data());
  if (ticks_in != 0 || !sized) return false;
  std::memcpy(out.data(), payload.data(), payload.size());
  return true;
}

void Feed::keep_near(PacketNumber expected) {
  if (std::abs(expected - newest_) <= 2 * std::int64_t{reach_}) return;
  std::ranges::fill(records_, Record{});
  newest_ = expected - reach_ / 2;
  window_ = 0;
  complete_first_ = complete_end_ = {};
}

Mark Feed::check(const FrameParts& parts, StampSpan& stamps) {
  if (parts.first > newest_ || newest_ - parts.first >= reach_) return Mark::missing;
  if (parts.first != complete_first_ || parts.end != complete_end_) {
    StampSpan sum;
    const ClockStamp* last = nullptr;
    std::int64_t present = 0;
    for (PacketNumber packet = parts.first; packet < parts.end; ++packet) {
      const Record& slot = record(packet);
      if (slot.tag != tag_of(packet)) continue;
      if (last == nullptr || slot.stamp != *last) sum.add(slot.stamp);
      last = &slot.stamp;
      ++present;
    }
    if (present < parts.end - parts.first) return present == 0 ? Mark::missing : Mark::incomplete;
    complete_first_ = parts.first;
    complete_end_ = parts.end;
    complete_stamps_ = sum;
  }
  stamps = complete_stamps_;
  return Mark::none;
}

std::size_t Feed::copy(const FrameParts& parts, MutableBytes out) const {
  const std::size_t start = position(cadence_->unit_of(parts.first)) + parts.skip;
  const Essence essence = cadence_->format().essence;
  const std::size_t size = essence == Essence::audio   ? parts.bytes
                           : essence == Essence::video ? unit_bytes_
                                                       : data_size(&content_[start]);
  const std::size_t before_wrap = std::min(size, content_.size() - start);
  std::memcpy(out.data(), &content_[start], before_wrap);
  if (size > before_wrap) std::memcpy(&out[before_wrap], content_.data(), size - before_wrap);
  return size;
}

}  // namespace fabric
