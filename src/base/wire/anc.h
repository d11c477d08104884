// Ancillary data payloads (RFC 8331).
//
//   upper half of the sequence number | length 16 | count 8 | field 2, zeros 22 | ancillary packets
#pragma once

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

// Nothing unless the ancillary packets fill the payload exactly as its header says.
inline std::optional<AncPayload> parse_anc(Bytes payload) {
  if (payload.size() < kAncHeaderBytes || kAncHeaderBytes + get16(&payload[2]) != payload.size())
    return std::nullopt;
  const AncPayload anc{static_cast<AncField>(payload[5] >> 6), payload[4], payload.subspan(kAncHeaderBytes)};
  std::size_t at = 0;
  for (int left = anc.count; left > 0; --left) {
    if (at + 8 > anc.packets.size()) return std::nullopt;
    const std::size_t words = get32(&anc.packets[at + 4]) >> 2 & 0xFF;
    at += (72 + 10 * words + 31) / 32 * 4;
  }
  if (at != anc.packets.size() || anc.field == AncField::invalid) return std::nullopt;
  return anc;
}

// For a whole frame's packets, of `bytes` in all.
inline void write_anc_header(std::uint8_t* out, std::uint8_t count, std::size_t bytes) {
  put16(out, 0);
  put16(out + 2, bytes);
  put32(out + 4, std::uint32_t{count} << 24);
}

}  // namespace fabric::wire
