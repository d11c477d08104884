#include "node/edge/buffers.h"

#include <algorithm>
#include <bitset>
#include <boost/icl/interval_set.hpp>
#include <cstring>
#include <limits>
#include <vector>

#include "base/wire/video.h"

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
      : width_(static_cast<std::int64_t>(format.instant_bytes())),
        capacity_(scale_ceil(span.count(), kSampleRate, kNanosPerSecond)),
        bytes_(capacity_ * width_) {}

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    const Bytes samples = packet.payload;
    if (samples.empty() || samples.size() % width_ != 0 || samples.size() > bytes_.size())
      return Stored::malformed;
    const std::int64_t end = ticks + std::ssize(samples) / width_;
    const std::int64_t oldest = std::max(end, newest_.upper()) - capacity_;
    if (end <= oldest) return Stored::repeated;
    const Run run(std::max(ticks, oldest), end);
    const auto keep = [&](const Run& fresh) {
      pieces(fresh, [&](std::int64_t sample, std::size_t at, std::size_t size) {
        std::memcpy(&bytes_[at], &samples[(sample - ticks) * width_], size);
      });
    };
    if (holds(run)) return Stored::repeated;
    if (ticks == newest_.upper()) {
      keep(run);
      newest_ = Run(std::max(newest_.lower(), oldest), end);
    } else {
      earlier_ += newest_;
      std::ranges::for_each(Runs(run) - earlier_, keep);
      earlier_ += run;
      newest_ = Run(std::max(earlier_.rbegin()->lower(), oldest), earlier_.rbegin()->upper());
      earlier_ -= newest_;
    }
    if (!earlier_.empty()) earlier_ -= Run(kNothing, oldest);
    return Stored::yes;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const Run run(index, index + std::ssize(out) / width_);
    if (!holds(run)) return 0;
    pieces(run, [&](std::int64_t sample, std::size_t at, std::size_t size) {
      std::memcpy(&out[(sample - index) * width_], &bytes_[at], size);
      fetched_to_ = at + size;
    });
    return out.size();
  }

  std::int64_t held_until(std::int64_t index) const override {
    if (contains(newest_, index)) return newest_.upper();
    const auto run = earlier_.find(index);
    return run == earlier_.end() ? index : run->upper();
  }

  void expect_fetch() const override { prefetch(&bytes_[0] + fetched_to_, expected(fetched_to_, 4ms)); }

  void expect_store() const override {
    const std::size_t at = ring_slot(newest_.upper(), capacity_) * width_;
    prefetch<true>(&bytes_[at], expected(at, 16ms));
  }

  void clear() override {
    newest_ = Run(kNothing, kNothing);
    earlier_.clear();
  }

 private:
  using Run = boost::icl::right_open_interval<std::int64_t>;
  using Runs = boost::icl::interval_set<std::int64_t, std::less, Run>;

  // Beyond 2 KiB the processor fetches ahead by itself.
  std::size_t expected(std::size_t at, Nanos time) const {
    return std::min<std::size_t>(
        {bytes_.size() - at, 2048, static_cast<std::size_t>(time * kSampleRate / 1s * width_)});
  }

  bool holds(const Run& run) const { return contains(newest_, run) || contains(earlier_, run); }

  // A run lies in the ring in one piece or two. Gives each one's first sample, place and size.
  template <class Visit>
  void pieces(const Run& run, const Visit& visit) const {
    for (std::int64_t sample = run.lower(); sample < run.upper();) {
      const auto slot = static_cast<std::int64_t>(ring_slot(sample, capacity_));
      const std::int64_t count = std::min(run.upper() - sample, capacity_ - slot);
      visit(sample, slot * width_, count * width_);
      sample += count;
    }
  }

  std::int64_t width_;
  std::int64_t capacity_;           // in samples
  Run newest_{kNothing, kNothing};  // apart from the set, so that a packet in order allocates nothing
  mutable std::size_t fetched_to_ = 0;
  Runs earlier_;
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
    if (format_.essence == Essence::data && (lacks_start(frame) || lacks_second_field(frame))) return 0;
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
    std::uint16_t last = 0;    // the highest of them
    bool ended = false;        // that packet has the marker
    bool first_field = false;  // and is of a first field
    std::bitset<65'536> seen;  // senders leave the upper half of the sequence number at zero
  };

  // The nearest frame, except that a second field, half a frame on, belongs with its first.
  std::int64_t frame_index(std::int64_t ticks) const {
    const bool fields = format_.interlaced || format_.essence == Essence::data;
    return (scale_floor(ticks, 4 * format_.rate.num, format_.rate.den * kVideoClockRate) +
            (fields ? 1 : 2)) >>
           2;
  }

  // RFC 8331 marks only a frame's end, so its start is known from the end of the frame before.
  bool lacks_start(const Frame& frame) const {
    const Frame& before = frames_[ring_slot(frame.index - 1, frames_.size())];
    return before.index == frame.index - 1 && before.ended && !frame.seen[(before.last + 1) & 0xFFFF];
  }

  // A first field ends with a marker too. Some senders have no second, so only a gap after it shows a loss.
  bool lacks_second_field(const Frame& frame) const {
    const Frame& after = frames_[ring_slot(frame.index + 1, frames_.size())];
    return frame.first_field && after.index == frame.index + 1 && !after.seen[(frame.last + 1) & 0xFFFF];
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
    if (packet.payload[5] >> 6 == 1) return false;  // RFC 8331, 2.1: not a valid field
    const Bytes added = packet.payload.subspan(kAncHeaderBytes);
    if (frame.size == 0) std::fill_n(frame.bytes.begin(), frame.size = kAncHeaderBytes, 0);
    if (frame.size + added.size() > frame.bytes.size() || frame.bytes[4] + packet.payload[4] > 255)
      return false;
    std::ranges::copy(added, frame.bytes.begin() + static_cast<std::ptrdiff_t>(frame.size));
    frame.size += added.size();
    wire::put16(&frame.bytes[2], frame.size - kAncHeaderBytes);
    frame.bytes[4] += packet.payload[4];
    const std::uint16_t sequence = packet.header.sequence;
    if (frame.runs == 0 || wrapped_lead(sequence, frame.last) > 0) {
      frame.last = sequence;
      frame.ended = packet.header.marker;
      frame.first_field = packet.payload[5] >> 6 == 2;
    }
    frame.runs += 1 - frame.seen[(sequence - 1) & 0xFFFF] - frame.seen[(sequence + 1) & 0xFFFF];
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
