#include "base/wire/video.h"

#include <algorithm>
#include <cstring>
#include <optional>

namespace fabric::wire {
namespace {

constexpr std::uint16_t kFlag = 0x8000;

// Where a row header's bytes belong in the picture, if they lie inside one of its rows.
[[gnu::always_inline]] inline std::optional<std::size_t> position_of(const Format& format,
                                                                     const RowHeader& header) {
  const auto [length, second_field, field_row, more, pixel] = header;
  const std::size_t row = format.interlaced ? 2U * field_row + (second_field ? 1 : 0) : field_row;
  const std::size_t offset = pixel / 2 * format.group_bytes();
  const bool whole_groups = pixel % 2 == 0 && (format.depth == 8 ? length % 4 : length % 5) == 0;
  if (second_field && !format.interlaced) return std::nullopt;  // two fields would fill the top half twice
  if (!whole_groups || row >= format.height || offset + length > format.row_bytes()) return std::nullopt;
  return row * format.row_bytes() + offset;
}

}  // namespace

VideoPacker::VideoPacker(const Format& format, std::size_t packet_count)
    : per_field_(format.interlaced ? packet_count / 2 : packet_count),
      field_ticks_(scale_floor(kVideoClockRate, format.rate.den, 2 * format.rate.num)) {
  const std::size_t fields = format.interlaced ? 2 : 1;
  const std::size_t row_groups = format.width / 2;
  const std::size_t field_groups = row_groups * format.height / fields;
  for (std::size_t packet = 0; packet < per_field_ * fields; ++packet) {
    const std::size_t field = packet / per_field_;
    const std::size_t end = field_groups * (packet % per_field_ + 1) / per_field_;
    starts_.push_back(segments_.size());
    for (std::size_t group = field_groups * (packet % per_field_) / per_field_; group < end;) {
      const std::size_t row = group / row_groups;
      const std::size_t column = group % row_groups;
      const std::size_t groups = std::min(end - group, row_groups - column);
      segments_.push_back({.position = static_cast<std::uint32_t>(
                               (row * fields + field) * format.row_bytes() + column * format.group_bytes()),
                           .length = static_cast<std::uint16_t>(groups * format.group_bytes()),
                           .row = static_cast<std::uint16_t>(row | (field == 1 ? kFlag : 0)),
                           .offset = static_cast<std::uint16_t>(2 * column)});
      group += groups;
    }
  }
  starts_.push_back(segments_.size());
}

std::size_t VideoPacker::pack(std::size_t packet, Bytes picture, std::uint32_t sequence,
                              std::uint8_t* out) const {
  const std::span segments(segments_.data() + starts_[packet], starts_[packet + 1] - starts_[packet]);
  put16(out, sequence >> 16);
  std::uint8_t* header = out + kSequenceBytes;
  std::uint8_t* data = header + segments.size() * kRowHeaderBytes;
  for (const Segment& segment : segments) {
    put16(header, segment.length);
    put16(header + 2, segment.row);
    put16(header + 4, segment.offset | (&segment == &segments.back() ? 0 : kFlag));
    copy_short(data, picture.subspan(segment.position, segment.length));
    header += kRowHeaderBytes;
    data += segment.length;
  }
  return data - out;
}

bool fits_picture(const Format& format, Bytes payload) {
  bool inside = true;
  const auto check = [&](const RowHeader& header) { inside &= position_of(format, header).has_value(); };
  return each_row_header(payload, check) && inside;
}

std::size_t unpack_video(const Format& format, Bytes payload, MutableBytes picture) {
  if (!fits_picture(format, payload)) return 0;
  const std::size_t headers_end = row_headers_end(payload);
  std::size_t total = 0;
  for (std::size_t at = kSequenceBytes; at < headers_end; at += kRowHeaderBytes) {
    const RowHeader header(&payload[at]);
    copy_short(picture.data() + position_of(format, header).value_or(0),
               {payload.data() + headers_end + total, header.length});
    total += header.length;
  }
  return total;
}

void fill_black(const Format& format, MutableBytes picture) {
  // Cb Y Cr Y at narrow range: 128, 16 in 8 bits and 512, 64 in 10.
  static constexpr std::uint8_t kEightBit[] = {0x80, 0x10, 0x80, 0x10};
  static constexpr std::uint8_t kTenBit[] = {0x80, 0x04, 0x08, 0x00, 0x40};
  std::memcpy(picture.data(), format.depth == 8 ? kEightBit : kTenBit, format.group_bytes());
  constexpr std::size_t kLongestCopy = 16'000;  // whole groups, and read from the cache
  for (std::size_t done = format.group_bytes(); done < picture.size(); done += std::min(done, kLongestCopy)) {
    std::memcpy(&picture[done], picture.data(), std::min({done, kLongestCopy, picture.size() - done}));
  }
}

}  // namespace fabric::wire
