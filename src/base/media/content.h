// What is wrong with media that arrives whole.
#pragma once

#include <cstdint>
#include <string_view>

namespace fabric {

enum class ContentFault : std::uint8_t { none, silent, black, frozen };
inline constexpr std::string_view kContentWords[] = {"none", "silent", "black", "frozen"};
constexpr std::string_view name_of(ContentFault fault) { return kContentWords[static_cast<int>(fault)]; }

// A level is given in whole dB below full scale. This one stands for all that are lower.
inline constexpr std::uint8_t kQuietestLevel = 96;

}  // namespace fabric
