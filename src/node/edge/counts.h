// What happened at one node's edges.
#pragma once

#include <array>
#include <cstdint>

namespace fabric::edge {

inline constexpr std::size_t kMaxLegs = 2;

struct Counts {
  std::uint64_t received = 0;
  std::uint64_t malformed = 0;
  std::uint64_t wrong_type = 0;  // another payload type than the plant file gives
  std::uint64_t stray = 0;       // another sender, or a timestamp that does not fit the stream
  std::uint64_t filtered = 0;    // from an address that the source filter does not include
  std::uint64_t repeated = 0;
  std::uint64_t late = 0;
  std::uint64_t early = 0;  // further ahead than the buffer holds, or than a locked sender can be
  std::array<std::uint64_t, kMaxLegs> lost{};  // by leg, whether or not the other made up for it
  std::uint64_t reports = 0;
  std::uint64_t reports_ignored = 0;
  std::uint64_t starts = 0;
  std::uint64_t jumps = 0;  // a running stream's timestamps stepped
  std::uint64_t slips = 0;  // a running stream was moved on the timeline
  std::uint64_t sent = 0;
  std::uint64_t unpaced = 0;  // sent in a longer burst than ST 2110-21 allows, after a stall
};

}  // namespace fabric::edge
