// How much of a link routes may take.
#pragma once

#include <cstdint>

#include "base/time/rate.h"
#include "base/wire/trunk.h"
#include "plant/plant.h"

namespace fabric {

// In the terms of trunk_bit_rate, which is the same on every link. So what the cipher takes of each datagram
// comes off the capacity instead.
inline std::int64_t bookable_capacity(const Link& link) {
  if (!link.encrypted) return link.capacity;
  const auto runs = static_cast<std::int64_t>(link.mtu - wire::kIpAndUdpBytes - wire::kKindBytes);
  return link.capacity - scale_ceil(link.capacity, static_cast<std::int64_t>(wire::kCipherSpare), runs);
}

}  // namespace fabric
