// How far a process is from keeping up. Each says so itself, and the whole plant hears it with the link
// states.
#pragma once

#include <cstdint>
#include <string_view>

namespace fabric {

enum class Strain : std::uint8_t {
  none,
  slow,        // it is often held up for long, and catches up in between
  overloaded,  // it has more to do than time to do it in
};

constexpr std::string_view name_of(Strain strain) {
  return strain == Strain::none ? "none" : strain == Strain::slow ? "slow" : "overloaded";
}

}  // namespace fabric
