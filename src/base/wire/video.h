// Uncompressed video payloads (RFC 4175).
//
//   upper half of the sequence number | row headers | the rows' bytes, in header order
//   row header:  length 16 | second field 1, row 15 | another follows 1, pixel offset 15
#pragma once

#include <vector>

#include "base/io/bytes.h"
#include "base/io/format.h"

namespace fabric::wire {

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

// Copies a payload's rows into the picture and returns how many bytes they held. Any number of row headers
// is taken. A malformed payload gives 0 and changes nothing.
std::size_t unpack_video(const Format& format, Bytes payload, MutableBytes picture);

void fill_black(const Format& format, MutableBytes picture);

}  // namespace fabric::wire
