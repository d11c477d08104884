#include "edge/rtp_output.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "edge/buffers.h"
#include "edge/rtcp.h"
#include "plant/timing.h"

namespace fabric::edge {
namespace {

constexpr Nanos kReportPeriod = 1s;

// A call costs the kernel several times what one more packet in it does. AES67 lets a sender be 17 ms or 17
// packet times late, whichever is less; the rest is left for a late wake-up.
constexpr std::size_t kCallsEachMillisecond = 25;
constexpr std::int64_t kLongestTurn = 12;

// ST 2110-20 allows three row headers in a packet, so a packet holds two rows' worth at most.
std::size_t output_packets(const Format& format) {
  const std::size_t stated = packets_per_frame(format);
  if (format.essence != Essence::video) return stated;
  const std::size_t fields = format.interlaced ? 2 : 1;
  return std::max(stated, (format.height / fields + 1) / 2 * fields);
}

}  // namespace

Nanos output_delay(const Destination& destination, const Format& format) {
  // An audio packet may end in the next frame, so it waits one packet time more.
  const Nanos packet =
      format.essence == Essence::audio ? Nanos{1s} * format.samples_per_packet / kSampleRate : 0ns;
  return frame_period(destination.rate) + destination.link_offset + packet;
}

RtpOutput::RtpOutput(const Destination& destination, const Level& level, std::string cname, EdgeSocket socket,
                     Io& io, Counts& counts)
    : format_(level.format),
      to_(level.output.value_or(EdgeAddress{})),
      link_offset_(destination.link_offset),
      delay_(output_delay(destination, format_)),
      cname_(std::move(cname)),
      socket_(socket),
      io_(io),
      counts_(counts),
      ssrc_(io.random()),
      sequence_(io.random() & 0x7FFF),
      queue_(3 * output_packets(format_) + 1),
      bytes_(std::make_unique_for_overwrite<std::uint8_t[]>(2 * queue_.capacity() * wire::kMaxRtpBytes)) {
  if (format_.essence == Essence::video) packer_.emplace(format_, output_packets(format_));
}

void RtpOutput::take_turns(std::size_t place, std::size_t outputs) {
  const Nanos spacing = frame_period(format_.rate) / static_cast<std::int64_t>(output_packets(format_));
  const std::int64_t needed = scale_ceil(static_cast<std::int64_t>(outputs), 1, kCallsEachMillisecond);
  const std::chrono::milliseconds period{std::min({needed, kLongestTurn, kLongestTurn * spacing / 1ms})};
  if (needed == 1 || period <= spacing || period == 0ms) return;
  turn_period_ = period;
  turn_phase_ = std::chrono::milliseconds(place) % period;
}

PlantTime RtpOutput::next_turn() const {
  if (queue_.empty()) return PlantTime::max();
  const PlantTime due = queue_.front().due;
  if (turn_period_ == 0ns) return due;
  return due + (turn_period_ + turn_phase_ - due.time_since_epoch() % turn_period_) % turn_period_;
}

template <class Fill>
void RtpOutput::queue(PlantTime due, std::int64_t timestamp, bool marker, const Fill& fill) {
  if (queue_.full()) send_due(queue_.front().due);  // only while the node catches up after a stall
  std::uint8_t* out = &bytes_[end_];
  std::size_t size = wire::write_rtp_header(out, {.marker = marker,
                                                  .payload_type = to_.payload_type,
                                                  .sequence = static_cast<std::uint16_t>(sequence_),
                                                  .timestamp = static_cast<std::uint32_t>(timestamp),
                                                  .ssrc = ssrc_});
  size += fill(out + size);
  queue_.push_back({due, size});
  end_ += size;
  ++sequence_;
}

void RtpOutput::write(FrameNumber frame, Bytes content) {
  std::memmove(bytes_.get(), &bytes_[begin_], end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  if (packer_) return write_picture(*packer_, frame, content);
  if (format_.essence == Essence::audio) return write_samples(frame, content);
  write_data(frame, content);
}

void RtpOutput::write_picture(const wire::VideoPacker& packer, FrameNumber frame, Bytes picture) {
  const PlantTime due = frame_due(frame, format_.rate, link_offset_);
  const auto count = static_cast<std::int64_t>(packer.packet_count());
  const std::int64_t ticks = frame_ticks(frame, format_.rate).value;
  for (std::int64_t packet = 0; packet < count; ++packet) {
    queue(due + frame_period(format_.rate) * packet / count, ticks + packer.tick_offset(packet),
          packer.ends_field(packet),
          [&](std::uint8_t* out) { return packer.pack(packet, picture, sequence_, out); });
  }
}

void RtpOutput::write_samples(FrameNumber frame, Bytes samples) {
  const SampleNumber first = first_sample(frame, format_.rate);
  if (first_unsent_ + static_cast<std::int64_t>(unsent_.size() / format_.instant_bytes()) != first) {
    unsent_.clear();
    first_unsent_ = first;
  }
  unsent_.insert(unsent_.end(), samples.begin(), samples.end());
  const auto size = static_cast<std::ptrdiff_t>(format_.samples_per_packet * format_.instant_bytes());
  auto next = unsent_.begin();
  for (; unsent_.end() - next >= size; next += size) {
    queue(sample_time(first_unsent_) + delay_, first_unsent_.value, false,
          [&](std::uint8_t* out) { return std::copy_n(next, size, out) - out; });
    first_unsent_ = first_unsent_ + format_.samples_per_packet;
  }
  unsent_.erase(unsent_.begin(), next);
}

// ST 2110-40 wants a packet for every frame, even an empty one.
void RtpOutput::write_data(FrameNumber frame, Bytes payload) {
  queue(frame_due(frame, format_.rate, link_offset_), frame_ticks(frame, format_.rate).value, true,
        [&](std::uint8_t* out) {
          std::ranges::copy(payload, out);
          wire::put16(out, sequence_ >> 16);
          return std::max(payload.size(), kAncHeaderBytes);
        });
}

// Packets of one size leave in one call.
void RtpOutput::send_due(PlantTime now) {
  const auto ready = [&] { return !queue_.empty() && queue_.front().due <= now; };
  while (ready()) {
    const std::size_t size = queue_.front().size;
    const std::size_t most = std::min(kMaxBatchDatagrams, kMaxBatchBytes / size) * size;
    const std::size_t first = begin_;
    for (; ready() && queue_.front().size == size && begin_ - first < most; queue_.pop_front()) {
      begin_ += size;
      ++packets_sent_;
      ++counts_.sent;
      payload_bytes_sent_ += size - wire::kRtpHeaderBytes;
    }
    io_.send_edge(socket_, to_, {{&bytes_[first], begin_ - first}, size});
  }
}

// The instant is one that both media clocks tick on, so the report has no rounding.
void RtpOutput::send_report(PlantTime now) {
  const std::chrono::milliseconds wall =
      std::chrono::floor<std::chrono::milliseconds>(now.time_since_epoch());
  const std::int64_t rate = format_.essence == Essence::audio ? kSampleRate : kVideoClockRate;
  const std::vector<std::uint8_t> report =
      write_sender_report({ssrc_, wall, static_cast<std::uint32_t>(wall.count() * (rate / 1000)),
                           packets_sent_, payload_bytes_sent_},
                          cname_);
  io_.send_edge(socket_, {to_.address, static_cast<std::uint16_t>(to_.port + 1)}, {report, report.size()});
  next_report_ = now + kReportPeriod;
}

PlantTime RtpOutput::poll(PlantTime now) {
  if (!queue_.empty() && now >= next_report_) send_report(now);
  if (next_turn() <= now) send_due(now);
  return next_turn();
}

}  // namespace fabric::edge
