// SW-P-08's framing, and the fields that its messages share.
//
//   DLE STX | command, fields... | count | checksum | DLE ETX      with each DLE between the ends doubled
#pragma once

#include "panels/matrix.h"

namespace fabric::panels::swp08 {

inline constexpr std::string_view kAck = "\x10\x06";
inline constexpr std::string_view kNak = "\x10\x15";
inline constexpr std::size_t kLongestMessage = 128;  // that a panel must take
inline constexpr std::uint8_t kExtended = 0x80;      // added to a command, for numbers of 16 bits
inline constexpr Number kShortNumbers = 1024;

enum class Command : std::uint8_t {
  interrogate = 0x01,
  connect = 0x02,
  tally = 0x03,
  connected = 0x04,
  ask_controller = 0x08,
  controller = 0x09,
  ask_protect = 0x0A,
  protect_tally = 0x0B,
  protect = 0x0C,
  protect_made = 0x0D,
  unprotect = 0x0E,
  protect_lifted = 0x0F,
  ask_protects = 0x13,
  protects = 0x14,
  ask_tallies = 0x15,
  tallies = 0x17,
  names_changed = 0x1E,
  ask_commands = 0x61,
  commands = 0x62,
  ask_source_names = 0x64,
  ask_source_name = 0x65,
  ask_destination_names = 0x66,
  ask_destination_name = 0x67,
  source_names = 0x6A,
  destination_names = 0x6B,
  stage = 0x78,
  go = 0x79,
  staged = 0x7A,
  gone = 0x7B,
  ask_salvo = 0x7C,
  salvo_tally = 0x7D,
};

class Deframer {
 public:
  enum class Found : std::uint8_t { nothing, message, damage, acknowledgement };

  Found add(char byte);
  std::string_view message() const { return data_; }  // that was just found, from its command on

 private:
  Found finish();

  std::string data_;
  bool in_frame_ = false;
  bool escaped_ = false;
};

struct Place {
  Number matrix = 0;
  Number level = 0;
};

// Most messages are about one of these. `value` is a source, or the device that holds a protect.
struct Point {
  Place place;
  Number destination = 0;
  Number value = 0;

  bool needs_extended() const {
    return std::max(place.matrix, place.level) > 15 || std::max(destination, value) >= kShortNumbers;
  }
};

// Throws std::out_of_range at the message's end.
class Reader {
 public:
  explicit Reader(std::string_view message) : message_(message), first_(byte()) {}

  Command command() const { return static_cast<Command>(first_ & ~Number{kExtended}); }
  bool extended() const { return (first_ & kExtended) != 0; }
  bool at_end() const { return at_ == message_.size(); }

  Number byte() { return static_cast<std::uint8_t>(message_.at(at_++)); }
  Number word();
  Place place();
  Point point(bool with_value);

 private:
  std::string_view message_;
  std::size_t at_ = 0;
  Number first_;
};

class Writer {
 public:
  Writer(Command command, bool extended);

  Writer& byte(Number value);
  Writer& word(Number value) { return byte(value >> 8U).byte(value); }
  Writer& text(std::string_view text);
  Writer& place(Place place);
  Writer& numbers(const Point& point);  // without its place
  Writer& point(const Point& point) { return place(point.place).numbers(point); }

  std::size_t room() const { return kLongestMessage - data_.size(); }
  std::string framed() const;

 private:
  bool extended_;
  std::string data_;
};

}  // namespace fabric::panels::swp08
