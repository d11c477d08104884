#pragma once

#include <arpa/inet.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/io/ids.h"

namespace fabric {

// IPv4 numbers, in the network's byte order. As a filter, none lets any through.
using Hosts = std::vector<std::uint32_t>;

// None, unless each of the addresses is the number of a host.
inline Hosts hosts_of(std::span<const std::string> addresses) {
  Hosts hosts;
  for (const std::string& address : addresses) {
    in_addr host{};
    if (inet_pton(AF_INET, address.c_str(), &host) != 1 || host.s_addr == INADDR_ANY) return {};
    hosts.push_back(host.s_addr);
  }
  return hosts;
}

// A UDP address at the fabric's edge, where plain RTP comes in or goes out.
struct EdgeAddress {
  std::string address = "127.0.0.1";
  std::uint16_t port = 0;
  std::uint8_t payload_type = 96;
  std::optional<std::uint8_t> burst_ms;  // of an output: the most media that may leave at once
  std::uint32_t epoch_timestamp = 0;     // what its SDP's mediaclk adds to every timestamp
  Plane plane = Plane::red;              // whose interface it uses: blue for a second leg
  Hosts senders;                         // of an input: those that its SDP's source filter includes
  Hosts barred;                          // or excludes

  bool operator==(const EdgeAddress&) const = default;
};

inline constexpr int kMulticastHops = 32;

}  // namespace fabric
