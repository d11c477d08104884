// What happened at one node's edges.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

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
  std::uint64_t frames_oversized = 0;          // compressed ones
  std::uint64_t frames_malformed = 0;
  std::uint64_t reports = 0;
  std::uint64_t reports_ignored = 0;
  std::uint64_t starts = 0;
  std::uint64_t jumps = 0;      // a running stream's timestamps stepped
  std::uint64_t slips = 0;      // a running stream was moved on the timeline
  std::uint64_t resampled = 0;  // packets of sound
  std::uint64_t sent = 0;
  std::uint64_t unpaced = 0;  // sent in a longer burst than ST 2110-21 allows, after a stall
};

// Those that are of inputs, with their names in metrics.
inline auto input_counts(const Counts& counts) {
  return std::to_array<std::pair<std::string_view, std::uint64_t>>({
      {"packets_received", counts.received},
      {"packets_malformed", counts.malformed},
      {"packets_wrong_type", counts.wrong_type},
      {"packets_stray", counts.stray},
      {"packets_filtered", counts.filtered},
      {"packets_repeated", counts.repeated},
      {"packets_late", counts.late},
      {"packets_early", counts.early},
      {"packets_resampled", counts.resampled},
      {"leg1_packets_lost", counts.lost[0]},
      {"leg2_packets_lost", counts.lost[1]},
      {"frames_oversized", counts.frames_oversized},
      {"frames_malformed", counts.frames_malformed},
      {"reports_received", counts.reports},
      {"reports_ignored", counts.reports_ignored},
      {"stream_jumps", counts.jumps},
      {"stream_starts", counts.starts},
      {"stream_slips", counts.slips},
  });
}

}  // namespace fabric::edge
