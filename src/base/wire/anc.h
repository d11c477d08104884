// Ancillary data payloads (RFC 8331).
//
//   upper half of the sequence number | length 16 | count 8 | field 2, zeros 22 | ancillary packets
//
// Inside the plant a frame's packets are joined in one payload. If they stated their fields, the last 16 of
// its zeros record that: 1, and then how many packets came in the first field.
#pragma once

#include <algorithm>
#include <optional>

#include "base/io/bytes.h"
#include "base/wire/endian.h"

namespace fabric::wire {

inline constexpr std::size_t kAncHeaderBytes = 8;

enum class AncField : std::uint8_t { unstated = 0, invalid = 1, first = 2, second = 3 };

struct AncPayload {
  AncField field = AncField::unstated;
  std::uint8_t count = 0;
  Bytes packets;
};

// Of the ancillary packet that `rest` begins with, which must have 8 bytes.
inline std::size_t anc_packet_bytes(Bytes rest) {
  return (72 + 10 * (get32(&rest[4]) >> 2 & 0xFF) + 31) / 32 * 4;
}

// Nothing unless the ancillary packets fill the payload exactly as its header says.
inline std::optional<AncPayload> parse_anc(Bytes payload) {
  if (payload.size() < kAncHeaderBytes || kAncHeaderBytes + get16(&payload[2]) != payload.size())
    return std::nullopt;
  const AncPayload anc{static_cast<AncField>(payload[5] >> 6), payload[4], payload.subspan(kAncHeaderBytes)};
  std::size_t at = 0;
  for (int left = anc.count; left > 0; --left) {
    if (at + 8 > anc.packets.size()) return std::nullopt;
    at += anc_packet_bytes(anc.packets.subspan(at));
  }
  if (at != anc.packets.size() || anc.field == AncField::invalid) return std::nullopt;
  return anc;
}

// For packets of `bytes` in all.
inline void write_anc_header(std::uint8_t* out, std::uint8_t count, std::size_t bytes,
                             AncField field = AncField::unstated) {
  put16(out, 0);
  put16(out + 2, bytes);
  put32(out + 4, std::uint32_t{count} << 24 | static_cast<std::uint32_t>(field) << 22);
}

// The line on which an interlaced picture's second field begins, in its SDI raster.
constexpr std::uint32_t second_field_line(std::uint32_t height) {
  return height > 576 ? 564 : height > 486 ? 313 : 266;
}

inline void record_anc_fields(std::uint8_t* header, std::uint8_t in_first) {
  put16(header + 6, 0x100 | in_first);
}

// For a joined payload that leaves the plant whole.
inline void erase_anc_fields(std::uint8_t* header) { put16(header + 6, 0); }

// Writes the payload for one field of a frame's, and returns its size. Packets whose field was not recorded
// go by their lines, and one that names no line goes with the one before it.
inline std::size_t write_anc_field(Bytes frame, std::uint32_t second_line, AncField field,
                                   std::uint8_t* out) {
  constexpr std::uint32_t kLastLine = 0x7FC;
  std::uint8_t count = 0;
  std::size_t bytes = 0;
  AncField in = AncField::first;
  int index = 0;
  for (Bytes rest = parse_anc(frame).value_or(AncPayload{}).packets; !rest.empty(); ++index) {
    const Bytes packet = rest.first(anc_packet_bytes(rest));
    rest = rest.subspan(packet.size());
    if (frame[6] == 1) {
      in = index < frame[7] ? AncField::first : AncField::second;
    } else if (const std::uint32_t line = get32(packet.data()) >> 20 & 0x7FF; line <= kLastLine) {
      in = line < second_line ? AncField::first : AncField::second;
    }
    if (in != field) continue;
    std::ranges::copy(packet, out + kAncHeaderBytes + bytes);
    bytes += packet.size();
    ++count;
  }
  write_anc_header(out, count, bytes, field);
  return kAncHeaderBytes + bytes;
}

}  // namespace fabric::wire
