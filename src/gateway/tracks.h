// Which of a plant's channels each sound track of a transport stream stands for. It does no I/O.
#pragma once

#include <compare>
#include <span>
#include <vector>

namespace fabric::gateway {

// Some channels of one audio level. They count from 0.
struct TrackPlace {
  std::size_t level = 0;
  std::size_t first = 0;
  std::size_t count = 0;

  auto operator<=>(const TrackPlace&) const = default;
};

// For a feed that comes in. Each argument gives numbers of channels, with 0 for a track that has not been
// heard. A mono or stereo level takes one track. A wider one takes more until it is full, but leaves one for
// each level after it. The places end where the levels do, or where they would depend on a track that has not
// been heard.
std::vector<TrackPlace> place_tracks(std::span<const std::size_t> tracks,
                                     std::span<const std::size_t> levels);

// For a feed that goes out. Pairs are what every decoder takes, and unlike surround they filter no channel.
std::vector<TrackPlace> in_pairs(std::span<const std::size_t> levels);

}  // namespace fabric::gateway
