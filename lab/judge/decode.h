// Reads the test signal back and checks every byte. Written from docs/judge.md, apart from the generator.
#pragma once

#include <array>
#include <optional>

#include "base/io/bytes.h"
#include "base/io/format.h"
#include "base/time/instant.h"

namespace fabric::lab {

// What one level of one frame holds.
struct Reading {
  std::uint32_t identity = 0;  // source << 8 | the flow's position in that source
  std::int64_t position = 0;   // the frame's number, or the first sample's

  // When the first instant was captured. Audio tells this twice: by its first block and by its last.
  TrueTime captured;
  TrueTime captured_by_end;
};

// Each returns nothing if any byte is not as the signal has it.
std::optional<Reading> decode_picture(Bytes bytes);
std::optional<Reading> decode_coded(Bytes bytes, const Format& format);

// `near_frame` and `near_time` supply the upper bits, which the payload leaves out.
std::optional<Reading> decode_data(Bytes bytes, std::int64_t whole_rate, std::int64_t near_frame,
                                   TrueTime near_time);

// Sound whose channels were picked from a flow, or converted, or partly replaced.
struct MappedSound {
  static constexpr int kReplaced = -1;

  Format flow;
  Format level;
  std::array<int, kMaxChannels> origins{};  // for each of the level's channels, the flow's
};

// It has lost bytes that say whose it is, so it is checked against the `identity` and `first_sample` that it
// should have. Its times are left at zero unless it has the channels that carry them.
std::optional<Reading> decode_mapped(Bytes bytes, const MappedSound& sound, std::uint32_t identity,
                                     std::int64_t first_sample);

// One a level, because a frame boundary can fall inside a block's capture time.
class SampleDecoder {
 public:
  // `expected_first` only saves a search.
  std::optional<Reading> decode(Bytes bytes, std::size_t instant_bytes, std::int64_t expected_first);

 private:
  struct Block {
    std::uint32_t identity = 0;
    std::int64_t position = -1;

    bool operator==(const Block&) const = default;
  };

  bool check_part(Block block, std::size_t offset, Bytes part);

  Block split_block_;
  std::array<std::uint8_t, 32> split_header_{};
};

}  // namespace fabric::lab
