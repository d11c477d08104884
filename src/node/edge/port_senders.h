// Under which sender_id each sender to a unicast port has played. No packet names its NMOS sender, so this is
// written down when it is known. It outlasts connections, since a guest that is off air may go on sending.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace fabric::edge {

// Its source port is no part of it, since a NAT may change that at any time.
struct PortSender {
  std::uint16_t port = 0;
  std::uint16_t payload_type = 0;
  std::uint32_t host = 0;
  std::uint32_t ssrc = 0;

  auto operator<=>(const PortSender&) const = default;
};

struct PlayedAs {
  std::uint64_t id = 0;      // the digest of a sender_id, or 0 for none
  std::uint64_t number = 0;  // higher for one that began later

  bool operator==(const PlayedAs&) const = default;
};

using PortSenders = std::map<PortSender, PlayedAs>;

// Whether any sender of that host has played on that port under an id other than this.
inline bool is_anothers_host(const PortSenders& senders, const PortSender& sender, std::uint64_t id) {
  return std::any_of(senders.lower_bound({sender.port, sender.payload_type, sender.host, 0}),
                     senders.upper_bound({sender.port, sender.payload_type, sender.host, ~0U}),
                     [&](const auto& each) { return each.second.id != id; });
}

// The oldest gives way, so that the node's file stays under 300 kB.
inline void note_played(PortSenders& senders, const PortSender& sender, std::uint64_t id) {
  constexpr std::size_t kMostKept = 4096;
  const auto number = [](const auto& each) { return each.second.number; };
  const std::uint64_t last = senders.empty() ? 0 : number(*std::ranges::max_element(senders, {}, number));
  senders.try_emplace(sender, PlayedAs{id, last + 1});
  if (senders.size() > kMostKept) senders.erase(std::ranges::min_element(senders, {}, number));
}

}  // namespace fabric::edge
