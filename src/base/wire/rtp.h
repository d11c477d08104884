// RTP packets (RFC 3550) and one-byte header extensions (RFC 8285).
//
//   V=2 P X CC | M PT | sequence | timestamp | SSRC | CSRCs | 0xBEDE, words, elements | payload | padding
#pragma once

#include <cstring>
#include <optional>

#include "base/io/bytes.h"
#include "base/io/format.h"
#include "base/wire/endian.h"

namespace fabric::wire {

using fabric::kMaxRtpBytes;

inline constexpr std::size_t kRtpHeaderBytes = 12;
inline constexpr std::uint16_t kOneByteProfile = 0xBEDE;
inline constexpr std::uint8_t kStampElement = 1;  // the extension element that holds the clock stamp

struct RtpHeader {
  bool marker = false;
  std::uint8_t payload_type = 96;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
};

struct RtpPacket {
  RtpHeader header;
  Bytes elements;  // of a one-byte header extension; other kinds are skipped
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
    if (get16(&bytes[start]) == kOneByteProfile) packet.elements = bytes.subspan(start + 4, length);
    start += 4 + length;
  }
  const std::size_t padding = (bytes[0] & 0x20) != 0 ? bytes.back() : 0;
  if (start + padding > bytes.size()) return std::nullopt;
  packet.payload = bytes.subspan(start, bytes.size() - start - padding);
  return packet;
}

// The body of the element with this id. Empty if there is none.
inline Bytes find_element(Bytes elements, std::uint8_t id) {
  while (!elements.empty() && elements[0] >> 4 != 15) {
    const std::size_t length = elements[0] == 0 ? 0 : (elements[0] & 0x0F) + 1;
    if (1 + length > elements.size() || (length > 0 && elements[0] >> 4 == 0)) break;
    if (elements[0] >> 4 == id) return elements.subspan(1, length);
    elements = elements.subspan(1 + length);
  }
  return {};
}

// The size of a header that carries a stamp of `stamp_bytes`, or none.
constexpr std::size_t rtp_header_bytes(std::size_t stamp_bytes) {
  return kRtpHeaderBytes + (stamp_bytes == 0 ? 0 : 4 + (stamp_bytes + 4) / 4 * 4);
}

// Returns the size written.
inline std::size_t write_rtp_header(std::uint8_t* out, const RtpHeader& header, Bytes stamp = {}) {
  out[0] = stamp.empty() ? 0x80 : 0x90;
  out[1] = (header.marker ? 0x80 : 0) | header.payload_type;
  put16(out + 2, header.sequence);
  put32(out + 4, header.timestamp);
  put32(out + 8, header.ssrc);
  const std::size_t size = rtp_header_bytes(stamp.size());
  if (stamp.empty()) return size;
  put16(out + 12, kOneByteProfile);
  put16(out + 14, (size - 16) / 4);
  put32(out + size - 4, 0);
  out[16] = kStampElement << 4 | (stamp.size() - 1);
  std::memcpy(out + 17, stamp.data(), stamp.size());
  return size;
}

}  // namespace fabric::wire
