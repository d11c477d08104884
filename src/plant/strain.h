// How far a process is from keeping up. Each says so itself, and the whole plant hears it with the link
// states.
#pragma once

#include <cstdint>
#include <string_view>

namespace fabric {

// From `full` on, each sheds one more kind of work.
enum class Strain : std::uint8_t {
  none,
  slow,        // it is often held up for long, and catches up in between
  full,        // it keeps up, but its CPUs have no room for more
  overloaded,  // it has more to do than time to do it in
  saturated,   // one plane leaves its CPUs no room for new flows
  swamped,     // it falls behind even on one plane
};

// Past this share of its CPUs, a host has no room to fetch a big salvo's past on both planes at once.
inline constexpr double kBusyShare = 0.6;

constexpr std::string_view name_of(Strain strain) {
  constexpr std::string_view kNames[] = {"none", "slow", "full", "overloaded", "saturated", "swamped"};
  return kNames[static_cast<std::size_t>(strain)];
}

}  // namespace fabric
