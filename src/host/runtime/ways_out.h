// Asks the kernel by which interface packets for a host would leave, and whether that has a carrier.
#pragma once

#include <cstdint>
#include <set>

namespace fabric::runtime {

// Both are as Address::host gives them. The host's rules may route by either.
struct WayOut {
  std::uint32_t from = 0;
  std::uint32_t to = 0;

  auto operator<=>(const WayOut&) const = default;
};

// One that has no route is left out, since sending by it fails.
std::set<WayOut> those_with_no_carrier(const std::set<WayOut>& ways);

}  // namespace fabric::runtime
