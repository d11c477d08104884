// Uncompressed video payloads (RFC 4175).
//
//   upper half of the sequence number | row headers | the rows' bytes, in header order
//   row header:  length 16 | second field 1, row 15 | another follows 1, pixel offset 15
#pragma once

#include <vector>

#include "base/io/bytes.h"
#include "base/io/format.h"
#include "base/wire/endian.h"

namespace fabric::wire {

inline constexpr std::size_t kSequenceBytes = 2;
inline constexpr std::size_t kRowHeaderBytes = 6;

struct RowHeader {
  std::uint16_t length;  // in bytes
  bool second_field;
  std::uint16_t row;  // of its field
  bool more;          // another header follows
  std::uint16_t pixel;

  explicit RowHeader(const std::uint8_t* bytes)
      : length(get16(bytes)),
        second_field(bytes[2] >> 7 != 0),
        row(get16(bytes + 2) & 0x7FFF),
        more(bytes[4] >> 7 != 0),
        pixel(get16(bytes + 4) & 0x7FFF) {}
};

// Where the row headers end, or 0 unless they and the bytes that they promise are all in the payload.
inline std::size_t row_headers_end(Bytes payload) {
  std::size_t end = kSequenceBytes;
  std::size_t total = 0;
  for (bool more = true; more; end += kRowHeaderBytes) {
    if (end + kRowHeaderBytes > payload.size()) return 0;
    const RowHeader header(&payload[end]);
    total += header.length;
    more = header.more;
  }
  return end + total > payload.size() ? 0 : end;
}

// Visits nothing, and returns false, for a payload that is cut short.
bool each_row_header(Bytes payload, const auto& visit) {
  const std::size_t end = row_headers_end(payload);
  for (std::size_t at = kSequenceBytes; at < end; at += kRowHeaderBytes) visit(RowHeader(&payload[at]));
  return end != 0;
}

// Cuts every picture of one format into the same packets, of about equal size.
class VideoPacker {
 public:
  // An interlaced format needs an even count: the first half of the packets carry the first field.
  VideoPacker(const Format& format, std::size_t packet_count);

  std::size_t packet_count() const { return starts_.size() - 1; }
  bool second_field(std::size_t packet) const { return packet >= per_field_; }
  bool ends_field(std::size_t packet) const { return (packet + 1) % per_field_ == 0; }

  // The packet's RTP timestamp, counted from its frame's.
  std::uint32_t tick_offset(std::size_t packet) const { return second_field(packet) ? field_ticks_ : 0; }

  // Writes one packet's payload and returns its size. `sequence` is the 32-bit sequence number.
  std::size_t pack(std::size_t packet, Bytes picture, std::uint32_t sequence, std::uint8_t* out) const;

 private:
  struct Segment {
    std::uint32_t position;  // in the picture
    std::uint16_t length;
    std::uint16_t row;  // with the field bit
    std::uint16_t offset;
  };

  std::size_t per_field_;
  std::uint32_t field_ticks_;
  std::vector<Segment> segments_;
  std::vector<std::uint32_t> starts_;  // each packet's first segment, and then the end
};

// Whether a payload is whole, and all its rows lie inside the picture.
bool fits_picture(const Format& format, Bytes payload);

// Copies a payload's rows into the picture and returns how many bytes they held. Any number of row headers
// is taken. A malformed payload gives 0 and changes nothing.
std::size_t unpack_video(const Format& format, Bytes payload, MutableBytes picture);

void fill_black(const Format& format, MutableBytes picture);

}  // namespace fabric::wire
