#include "edge/buffers.h"

#include <algorithm>
#include <bitset>
#include <limits>
#include <vector>

#include "wire/video.h"

namespace fabric::edge {
namespace {

constexpr std::int64_t kNothing = std::numeric_limits<std::int64_t>::min();

std::size_t ring_slot(std::int64_t index, std::size_t size) {
  const auto count = static_cast<std::int64_t>(size);
  return (index % count + count) % count;
}

class SampleBuffer final : public Buffer {
 public:
  SampleBuffer(const Format& format, Nanos span)
      : width_(format.instant_bytes()),
        held_(scale_ceil(span.count(), kSampleRate, kNanosPerSecond), kNothing),
        bytes_(held_.size() * width_) {}

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    const Bytes samples = packet.payload;
    if (samples.empty() || samples.size() % width_ != 0 || samples.size() > bytes_.size())
      return Stored::malformed;
    bool fresh = false;
    for (std::size_t at = 0; at < samples.size(); at += width_, ++ticks) {
      const std::size_t slot = ring_slot(ticks, held_.size());
      if (held_[slot] >= ticks) continue;
      fresh = true;
      held_[slot] = ticks;
      std::copy_n(&samples[at], width_, &bytes_[slot * width_]);
    }
    return fresh ? Stored::yes : Stored::repeated;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    for (std::size_t at = 0; at < out.size(); at += width_, ++index) {
      const std::size_t slot = ring_slot(index, held_.size());
      if (held_[slot] != index) return 0;
      std::copy_n(&bytes_[slot * width_], width_, &out[at]);
    }
    return out.size();
  }

  void clear() override { std::ranges::fill(held_, kNothing); }

 private:
  std::size_t width_;
  std::vector<std::int64_t> held_;  // the sample in each slot
  std::vector<std::uint8_t> bytes_;
};

// Whether the ancillary packets fill the payload exactly as its header says.
bool is_anc_payload(Bytes payload) {
  if (payload.size() < kAncHeaderBytes || kAncHeaderBytes + wire::get16(&payload[2]) != payload.size())
    return false;
  std::size_t at = kAncHeaderBytes;
  for (int left = payload[4]; left > 0; --left) {
    if (at + 8 > payload.size()) return false;
    const std::size_t words = wire::get32(&payload[at + 4]) >> 2 & 0xFF;
    at += (72 + 10 * words + 31) / 32 * 4;
  }
  return at == payload.size();
}

class FrameBuffer final : public Buffer {
 public:
  FrameBuffer(const Format& format, Nanos span)
      : format_(format), frames_(span / frame_period(format.rate) + 2) {
    for (Frame& frame : frames_) frame.bytes.resize(format.max_frame_bytes());
  }

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    const std::int64_t index = frame_index(ticks);
    Frame& frame = frames_[ring_slot(index, frames_.size())];
    if (frame.index < index) frame = {.index = index, .bytes = std::move(frame.bytes)};
    if (frame.index != index || frame.seen[packet.header.sequence]) return Stored::repeated;
    if (!(format_.essence == Essence::video ? add_rows(packet, frame) : add_data(packet, frame)))
      return Stored::malformed;
    frame.seen.set(packet.header.sequence);
    return Stored::yes;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const Frame& frame = frames_[ring_slot(index, frames_.size())];
    if (frame.index != index || !frame.complete || frame.size > out.size()) return 0;
    std::copy_n(frame.bytes.begin(), frame.size, out.begin());
    return frame.size;
  }

  void clear() override {
    for (Frame& frame : frames_) frame.index = kNothing;
  }

 private:
  struct Frame {
    std::int64_t index = kNothing;
    std::vector<std::uint8_t> bytes;
    std::size_t size = 0;
    bool complete = false;
    std::size_t runs = 0;      // of consecutive sequence numbers, for data
    bool ended = false;        // a marker has come, for data
    std::bitset<65'536> seen;  // senders leave the upper half of the sequence number at zero
  };

  // The nearest frame, except that a second field, half a frame on, belongs with its first.
  std::int64_t frame_index(std::int64_t ticks) const {
    const bool fields = format_.interlaced || format_.essence == Essence::data;
    return (scale_floor(ticks, 4 * format_.rate.num, format_.rate.den * kVideoClockRate) +
            (fields ? 1 : 2)) >>
           2;
  }

  bool add_rows(const wire::RtpPacket& packet, Frame& frame) const {
    const std::size_t added = wire::unpack_video(format_, packet.payload, frame.bytes);
    if (added == 0) return false;
    frame.size += added;
    frame.complete = frame.size == frame.bytes.size();
    return true;
  }

  // A frame's packets are joined into one payload.
  static bool add_data(const wire::RtpPacket& packet, Frame& frame) {
    if (!is_anc_payload(packet.payload)) return false;
    const Bytes added = packet.payload.subspan(kAncHeaderBytes);
    if (frame.size == 0) std::fill_n(frame.bytes.begin(), frame.size = kAncHeaderBytes, 0);
    if (frame.size + added.size() > frame.bytes.size() || frame.bytes[4] + packet.payload[4] > 255)
      return false;
    std::ranges::copy(added, frame.bytes.begin() + static_cast<std::ptrdiff_t>(frame.size));
    frame.size += added.size();
    wire::put16(&frame.bytes[2], frame.size - kAncHeaderBytes);
    frame.bytes[4] += packet.payload[4];
    const std::uint16_t sequence = packet.header.sequence;
    frame.runs += 1 - frame.seen[(sequence - 1) & 0xFFFF] - frame.seen[(sequence + 1) & 0xFFFF];
    frame.ended = frame.ended || packet.header.marker;
    frame.complete = frame.ended && frame.runs == 1;
    return true;
  }

  Format format_;
  std::vector<Frame> frames_;
};

}  // namespace

std::unique_ptr<Buffer> make_buffer(const Format& format, Nanos span) {
  if (format.essence == Essence::audio) return std::make_unique<SampleBuffer>(format, span);
  return std::make_unique<FrameBuffer>(format, span);
}

}  // namespace fabric::edge
