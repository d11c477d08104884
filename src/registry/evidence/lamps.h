// Tally, as the vision mixer gives it for each source.
#pragma once

#include <map>

#include "base/io/ids.h"

namespace fabric {

// As TSL numbers them: amber is red and green together.
enum class LampColour : std::uint8_t { off, red, green, amber };

// A display's right lamp, text and left lamp, two bits each from the lowest, as in TSL's control word.
struct Lamps {
  static constexpr std::uint8_t kMask = 0x3F;

  std::uint8_t bits = 0;
  bool remembered = false;  // from before every replica restarted: the mixer may have cut meanwhile

  LampColour together() const { return static_cast<LampColour>((bits | bits >> 2U | bits >> 4U) & 3U); }
  bool operator==(const Lamps&) const = default;
};

using SourceLamps = std::map<SourceId, Lamps>;

inline Lamps lamps_of(const SourceLamps& all, SourceId source) {
  const auto found = all.find(source);
  return found == all.end() ? Lamps{} : found->second;
}

}  // namespace fabric
