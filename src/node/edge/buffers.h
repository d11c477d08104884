// A foreign stream's recent content, filed by the sender's own timestamps.
#pragma once

#include <memory>

#include "base/io/format.h"
#include "base/wire/rtp.h"

namespace fabric::edge {

inline constexpr std::size_t kAncHeaderBytes = 8;  // of an RFC 8331 payload

class Buffer {
 public:
  enum class Stored : std::uint8_t { yes, repeated, malformed };

  virtual ~Buffer() = default;

  // `ticks` counts from the stream's first timestamp.
  virtual Stored store(std::int64_t ticks, const wire::RtpPacket& packet) = 0;

  // `index` counts frames, or for audio samples, from there too. Returns 0 unless all of the piece is here.
  virtual std::size_t fetch(std::int64_t index, MutableBytes out) const = 0;

  // The first sample from `index` on that is not here. Pictures and data answer `index`.
  virtual std::int64_t held_until(std::int64_t index) const { return index; }

  // These ask for the memory that the next fetch will read, or that the next few packets will fill.
  virtual void expect_fetch() const {}
  virtual void expect_store() const {}

  virtual void clear() = 0;
};

// All its memory is taken here.
std::unique_ptr<Buffer> make_buffer(const Format& format, Nanos span);

}  // namespace fabric::edge
