#include "panels/swp08_wire.h"

#include <numeric>

namespace fabric::panels::swp08 {
namespace {

constexpr char kDle = 0x10;
constexpr char kStx = 0x02;
constexpr char kEtx = 0x03;
constexpr std::size_t kLongestFrame = 255 + 2;  // all that a count can state, the count and the checksum

std::uint8_t sum_of(std::string_view bytes) { return std::accumulate(bytes.begin(), bytes.end(), 0); }

}  // namespace

Deframer::Found Deframer::add(char byte) {
  const bool after_dle = std::exchange(escaped_, !escaped_ && byte == kDle);
  if (escaped_) return Found::nothing;
  if (after_dle && byte == kStx) {
    data_.clear();
    return std::exchange(in_frame_, true) ? Found::damage : Found::nothing;
  }
  if (after_dle && (byte == kAck[1] || byte == kNak[1])) return Found::acknowledgement;
  if (!in_frame_) {
    escaped_ = byte == kDle;  // nothing is doubled between frames, so this one may begin the next
    return Found::nothing;
  }
  if (after_dle && byte == kEtx) return finish();
  in_frame_ = (!after_dle || byte == kDle) && data_.size() < kLongestFrame;
  data_ += byte;
  return in_frame_ ? Found::nothing : Found::damage;
}

Deframer::Found Deframer::finish() {
  in_frame_ = false;
  if (data_.size() < 3 || sum_of(data_) != 0) return Found::damage;
  const std::size_t count = data_.size() - 2;
  if (static_cast<std::uint8_t>(data_[count]) != count) return Found::damage;
  data_.resize(count);
  return Found::message;
}

Number Reader::word() {
  const Number high = byte();
  return high << 8U | byte();
}

Place Reader::place() {
  const Number first = byte();
  return extended() ? Place{first, byte()} : Place{first >> 4U, first & 15U};
}

// A short form has one byte for the high three bits of both numbers, and one for the low seven of each.
Point Reader::point(bool with_value) {
  if (extended()) return {place(), word(), with_value ? word() : 0};
  const Place where = place();
  const Number high = byte();
  return {where, (high >> 4U & 7U) << 7U | (byte() & 127U),
          with_value ? (high & 7U) << 7U | (byte() & 127U) : 0};
}

Writer::Writer(Command command, bool extended) : extended_(extended) {
  byte(static_cast<Number>(command) | (extended ? kExtended : 0U));
}

Writer& Writer::byte(Number value) {
  data_ += static_cast<char>(value);
  return *this;
}

Writer& Writer::text(std::string_view text) {
  data_ += text;
  return *this;
}

Writer& Writer::place(Place place) {
  return extended_ ? byte(place.matrix).byte(place.level) : byte(place.matrix << 4U | place.level);
}

Writer& Writer::numbers(const Point& point) {
  if (extended_) return word(point.destination).word(point.value);
  assert(!point.needs_extended());
  return byte(point.destination >> 7U << 4U | point.value >> 7U)
      .byte(point.destination & 127U)
      .byte(point.value & 127U);
}

std::string Writer::framed() const {
  assert(data_.size() <= kLongestMessage);
  std::string body = data_ + static_cast<char>(data_.size());
  body += static_cast<char>(-sum_of(body));
  std::string frame{kDle, kStx};
  for (const char each : body) frame.append(each == kDle ? 2 : 1, each);
  return frame + kDle + kEtx;
}

}  // namespace fabric::panels::swp08
