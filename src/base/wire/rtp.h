// RTP packets (RFC 3550).
//
//   V=2 P X CC | M PT | sequence | timestamp | SSRC | CSRCs | extension | payload | padding
#pragma once

#include <optional>

#include "base/io/bytes.h"
#include "base/io/format.h"
#include "base/wire/endian.h"

namespace fabric::wire {

using fabric::kMaxRtpBytes;

inline constexpr std::size_t kRtpHeaderBytes = 12;

struct RtpHeader {
  bool marker = false;
  std::uint8_t payload_type = 96;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
};

struct RtpPacket {
  RtpHeader header;
  Bytes payload;
};

// Of a packet known to hold a whole fixed header.
inline std::uint16_t rtp_sequence(const std::uint8_t* packet) { return get16(packet + 2); }

inline std::optional<RtpPacket> parse_rtp(Bytes bytes) {
  if (bytes.size() < kRtpHeaderBytes || bytes[0] >> 6 != 2) return std::nullopt;
  RtpPacket packet{.header = {.marker = (bytes[1] & 0x80) != 0,
                              .payload_type = static_cast<std::uint8_t>(bytes[1] & 0x7F),
                              .sequence = rtp_sequence(bytes.data()),
                              .timestamp = get32(&bytes[4]),
                              .ssrc = get32(&bytes[8])}};
  std::size_t start = kRtpHeaderBytes + 4 * (bytes[0] & 0x0F);
  if ((bytes[0] & 0x10) != 0) {
    if (start + 4 > bytes.size()) return std::nullopt;
    const std::size_t length = 4 * get16(&bytes[start + 2]);
    if (start + 4 + length > bytes.size()) return std::nullopt;
    start += 4 + length;
  }
  const std::size_t padding = (bytes[0] & 0x20) != 0 ? bytes.back() : 0;
  if (start + padding > bytes.size()) return std::nullopt;
  packet.payload = bytes.subspan(start, bytes.size() - start - padding);
  return packet;
}

// Returns the size written.
inline std::size_t write_rtp_header(std::uint8_t* out, const RtpHeader& header) {
  out[0] = 0x80;
  out[1] = (header.marker ? 0x80 : 0) | header.payload_type;
  put16(out + 2, header.sequence);
  put32(out + 4, header.timestamp);
  put32(out + 8, header.ssrc);
  return kRtpHeaderBytes;
}

}  // namespace fabric::wire
