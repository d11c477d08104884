// What one flow carries, and how it is cut into packets.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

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

// How a picture is coded. All but `raw` are carried as opaque frames: see wire/codec.h.
enum class Codec : std::uint8_t { raw, jpeg_xs, h264 };

struct CodecNames {
  std::string_view key;       // in the plant file
  std::string_view encoding;  // in an SDP, and after "video/"
  std::string_view title;     // for people
};
inline constexpr CodecNames kCodecNames[] = {
    {"raw", "raw", "uncompressed"}, {"jpeg-xs", "jxsv", "JPEG XS"}, {"h264", "H264", "H.264"}};
constexpr const CodecNames& names_of(Codec codec) { return kCodecNames[static_cast<std::size_t>(codec)]; }

struct Format {
  Essence essence = Essence::video;
  Rate rate;  // for audio, the rate of the source or destination that it belongs to

  // Video: YCbCr 4:2:2. A raw frame is held in RFC 4175 pixel groups, with its fields woven. H.264 may have
  // any sampling and depth, frame by frame.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t depth = 8;  // 8 or 10
  bool interlaced = false;
  std::uint32_t packets_per_frame = 0;  // 0: as few as fit
  Codec codec = Codec::raw;
  std::int64_t max_bit_rate = 0;  // if compressed; it binds each frame by itself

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

  constexpr bool compressed() const { return codec != Codec::raw; }
  constexpr bool sent_by_field() const { return interlaced && codec != Codec::h264; }
  constexpr std::size_t macroblocks() const { return std::size_t{(width + 15) / 16} * ((height + 15) / 16); }
  constexpr std::size_t rated_frame_bytes() const { return max_bit_rate * rate.den / (8 * rate.num); }

  // The most that one frame of this essence holds.
  constexpr std::size_t max_frame_bytes() const {
    // Rates are quoted in round figures, and leave out a frame's boxes or parameter sets.
    if (compressed()) return rated_frame_bytes() + rated_frame_bytes() / 100 + 1024;
    if (essence == Essence::video) return row_bytes() * height;
    if (essence == Essence::audio) return max_samples_per_frame(rate) * instant_bytes();
    return kMaxDataBytes;
  }

  // A picture of 40 Mbit/s or more, which nearly fills a batch in each slot. From there on, batches of its
  // own cost no more than shared ones, and threads can share out such flows.
  constexpr bool big() const {
    return essence == Essence::video && max_frame_bytes() * rate.num >= 5'000'000ULL * rate.den;
  }
};

// Whether a flow is what a level plays. Packet sizes and bit rates need not match, nor need audio's frame
// rate.
constexpr bool is_same_signal(const Format& flow, const Format& level) {
  if (flow.essence != level.essence) return false;
  if (flow.essence == Essence::audio) {
    return flow.channels == level.channels && flow.sample_bytes == level.sample_bytes;
  }
  if (flow.rate != level.rate || flow.codec != level.codec) return false;
  return flow.essence == Essence::data || (flow.width == level.width && flow.height == level.height &&
                                           flow.depth == level.depth && flow.interlaced == level.interlaced);
}

// Whether a level can play a flow, and has room for its frames.
constexpr bool can_feed(const Format& flow, const Format& level) {
  return is_same_signal(flow, level) && flow.max_bit_rate <= level.max_bit_rate;
}

}  // namespace fabric
