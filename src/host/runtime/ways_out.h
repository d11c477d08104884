// Asks the kernel how packets for a host would leave, and whether they can.
#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace fabric::runtime {

// The hosts are as Address::host gives them. The host's rules may route by any of these.
struct WayOut {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  std::string interface;  // that the socket is bound to, if any
  std::uint16_t from_port = 0;
  std::uint16_t to_port = 0;
  std::uint32_t dscp = 0;

  auto operator<=>(const WayOut&) const = default;
};

// The kernel takes packets for both kinds without a word. A way with no route is in neither, since sending by
// it fails.
struct BlockedWays {
  std::set<WayOut> unplugged;   // the interface has no carrier
  std::set<WayOut> unanswered;  // the next hop, which may be the receiver, has not answered ARP there
};

BlockedWays find_blocked(const std::set<WayOut>& ways);

}  // namespace fabric::runtime
