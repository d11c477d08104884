// What happened at one node's edges.
#pragma once

#include <cstdint>

namespace fabric::edge {

struct Counts {
  std::uint64_t received = 0;
  std::uint64_t malformed = 0;
  std::uint64_t wrong_type = 0;  // another payload type than the plant file gives
  std::uint64_t stray = 0;       // another SSRC, or a timestamp far from the stream's
  std::uint64_t repeated = 0;
  std::uint64_t late = 0;
  std::uint64_t early = 0;  // further ahead than the buffer holds
  std::uint64_t reports = 0;
  std::uint64_t starts = 0;
  std::uint64_t slips = 0;  // a running stream was moved on the timeline
  std::uint64_t sent = 0;
};

}  // namespace fabric::edge
