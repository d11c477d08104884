// A foreign stream's recent content, filed by the sender's own timestamps.
#pragma once

#include <memory>

#include "base/io/format.h"
#include "base/wire/rtp.h"

namespace fabric::edge {

// Ticks count from the stream's phase, which may creep by two a frame before a slower leg fills a gap.
inline constexpr std::int64_t kMostCrept = 64;

class Buffer {
 public:
  enum class Stored : std::uint8_t { yes, repeated, malformed };

  virtual ~Buffer() = default;

  // `ticks` counts from the stream's first timestamp.
  virtual Stored store(std::int64_t ticks, const wire::RtpPacket& packet) = 0;

  // `index` counts frames, or for audio samples, from there too. Returns 0 unless all of the piece is here.
  virtual std::size_t fetch(std::int64_t index, MutableBytes out) const = 0;

  // As Input::lend_picture.
  virtual std::shared_ptr<const std::uint8_t> lend(std::int64_t /*index*/) const { return nullptr; }

  // The first sample from `index` on that is not here. Pictures and data answer `index`.
  virtual std::int64_t held_until(std::int64_t index) const { return index; }

  // These ask for the memory that the next fetch will read, or that the next few packets will fill.
  virtual void prefetch_fetch() const {}
  virtual void prefetch_store() const {}

  // Takes back the sound from that tick on, or the frames from the one that it is in.
  virtual void drop_from(std::int64_t ticks) = 0;

  virtual void clear() = 0;
};

// A picture's or sound's memory is all taken here.
std::unique_ptr<Buffer> make_buffer(const Format& format, Nanos span);
std::unique_ptr<Buffer> make_picture_buffer(const Format& format, Nanos span);
std::unique_ptr<Buffer> make_data_buffer(const Format& format, Nanos span);

inline std::size_t ring_slot(std::int64_t index, std::size_t size) {
  const auto count = static_cast<std::int64_t>(size);
  return (index % count + count) % count;
}

// The nearest frame, except that where there may be fields, a second, half a frame on, goes with its first.
inline std::int64_t frame_index(const Format& format, std::int64_t ticks) {
  const bool fields = format.interlaced || format.essence == Essence::data;
  return (scale_floor(ticks, 4 * format.rate.num, format.rate.den * kVideoClockRate) + (fields ? 1 : 2)) >> 2;
}

}  // namespace fabric::edge
