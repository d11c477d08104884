// What a gateway tells of itself. Any thread may use it.
#pragma once

#include <atomic>
#include <cstdint>

namespace fabric::gateway {

struct Counts {
  std::atomic<std::uint64_t> pictures = 0;   // sent on
  std::atomic<std::uint64_t> malformed = 0;  // packets and frames that could not be used
  std::atomic<std::uint64_t> overruns = 0;   // pictures and packets dropped for want of CPU or bandwidth
};

}  // namespace fabric::gateway
