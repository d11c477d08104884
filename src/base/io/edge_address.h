#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/io/ids.h"

namespace fabric {

// A UDP address at the fabric's edge, where plain RTP comes in or goes out.
struct EdgeAddress {
  std::string address = "127.0.0.1";
  std::uint16_t port = 0;
  std::uint8_t payload_type = 96;
  std::optional<std::uint8_t> burst_ms;  // of an output: the most media that may leave at once
  std::uint32_t epoch_timestamp = 0;     // what its SDP's mediaclk adds to every timestamp
  Plane plane = Plane::red;              // whose interface it uses: blue for a second leg

  bool operator==(const EdgeAddress&) const = default;
};

inline constexpr int kMulticastHops = 32;

}  // namespace fabric
