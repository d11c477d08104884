// What one flow carries, and how it is cut into packets.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time/rate.h"

namespace fabric {

enum class Essence : std::uint8_t { video, audio, data };

constexpr std::uint8_t usual_payload_type(Essence essence) { return 96 + static_cast<int>(essence); }

// Of its RTP timestamps.
constexpr std::int64_t clock_rate(Essence essence) {
  return essence == Essence::audio ? kSampleRate : kVideoClockRate;
}

inline constexpr std::size_t kMaxRtpBytes = 1452;  // ST 2110-10's datagram limit, less the UDP header
inline constexpr std::size_t kLabelBytes = 4;      // before each packet on a trunk

// One frame's ancillary packets travel as one RFC 8331 payload of at most this size.
inline constexpr std::size_t kMaxDataBytes = 1400;
inline constexpr std::size_t kGeneratedDataBytes = 64;  // the most from a source that is not foreign

inline constexpr std::uint32_t kMaxPictureSide = 8192;
inline constexpr std::uint32_t kMaxChannels = 64;

struct Format {
  Essence essence = Essence::video;
  Rate rate;  // for audio, the rate of the source or destination that it belongs to

  // Video: YCbCr 4:2:2, in RFC 4175 pixel groups. An interlaced frame is held with its fields woven.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t depth = 8;  // 8 or 10
  bool interlaced = false;
  std::uint32_t packets_per_frame = 0;  // 0: as few as fit

  // Audio: 48 kHz, big-endian, channels interleaved.
  std::uint32_t channels = 0;
  std::uint32_t sample_bytes = 2;  // 2 for L16, 3 for L24
  std::uint32_t samples_per_packet = 48;

  // Data: the most that a flow has in one frame. Any destination takes any size.
  std::uint32_t data_bytes = kMaxDataBytes;

  constexpr bool operator==(const Format&) const = default;

  constexpr std::size_t group_bytes() const { return depth == 8 ? 4 : 5; }  // of two pixels
  constexpr std::size_t row_bytes() const { return width / 2 * group_bytes(); }
  constexpr std::size_t instant_bytes() const { return std::size_t{channels} * sample_bytes; }
  constexpr Nanos packet_time() const { return Nanos{1s} * samples_per_packet / kSampleRate; }

  // The most that one frame of this essence holds.
  constexpr std::size_t max_frame_bytes() const {
    if (essence == Essence::video) return row_bytes() * height;
    if (essence == Essence::audio) return max_samples_per_frame(rate) * instant_bytes();
    return kMaxDataBytes;
  }

  // A picture of 200 Mbit/s or more. It fills batches by itself, and is worth the waking of other threads.
  constexpr bool big() const {
    return essence == Essence::video && max_frame_bytes() * rate.num >= 25'000'000ULL * rate.den;
  }
};

// Whether a level can play a flow. Packet sizes need not match, nor need audio's frame rate.
constexpr bool can_feed(const Format& flow, const Format& level) {
  if (flow.essence != level.essence) return false;
  if (flow.essence == Essence::audio) {
    return flow.channels == level.channels && flow.sample_bytes == level.sample_bytes;
  }
  if (flow.rate != level.rate) return false;
  return flow.essence == Essence::data || (flow.width == level.width && flow.height == level.height &&
                                           flow.depth == level.depth && flow.interlaced == level.interlaced);
}

}  // namespace fabric
