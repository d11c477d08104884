// TSL UMD 5.0 packets. Numbers are little-endian.
//
//   count of what follows u16 | version u8 | flags u8 | screen u16 | { index u16 | control u16 | length u16 |
//   text }...
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "registry/evidence/lamps.h"

namespace fabric::panels::tsl {

inline constexpr std::size_t kLongestPacket = 2048;
inline constexpr std::uint16_t kAll = 0xFFFF;  // screens, or displays

struct Display {
  std::uint16_t screen = 0;
  std::uint16_t index = 0;
  Lamps lamps;

  bool operator==(const Display&) const = default;
};

// Nothing if it is malformed. Texts are passed over.
std::optional<std::vector<Display>> parse(std::string_view packet);

// One display to a packet, since some receivers read no further. `label` is UTF-8.
std::string write(const Display& display, std::string_view label);

// On TCP a packet begins with FE 02, and each FE within it is doubled. Some senders leave that out there,
// and some add it on UDP.
class Deframer {
 public:
  std::optional<std::string> add(char byte);  // a packet that has ended, whole or not

 private:
  std::optional<std::string> add_bare(char byte);

  bool wraps_ = false;  // this sender has been seen to
  std::string bare_;
  std::optional<std::string> packet_;
  bool escaped_ = false;
};

}  // namespace fabric::panels::tsl
