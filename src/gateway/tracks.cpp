#include "gateway/tracks.h"

#include <algorithm>

namespace fabric::gateway {

std::vector<TrackPlace> place_tracks(std::span<const std::size_t> tracks,
                                     std::span<const std::size_t> levels) {
  std::vector<TrackPlace> places;
  for (std::size_t level = 0, first = 0; level < levels.size() && places.size() < tracks.size();) {
    const std::size_t channels = tracks[places.size()];
    const std::size_t room = levels[level] - first;
    if (levels[level] <= 2 || channels >= room || tracks.size() - places.size() <= levels.size() - level) {
      // A lone mono track is heard on both sides, but the last of several is one channel like the others.
      places.push_back({level++, first, first > 0 ? std::min(room, channels) : room});
      first = 0;
    } else if (channels > 0) {
      places.push_back({level, first, channels});
      first += channels;
    } else {
      break;
    }
  }
  return places;
}

std::vector<TrackPlace> in_pairs(std::span<const std::size_t> levels) {
  std::vector<TrackPlace> places;
  for (std::size_t level = 0; level < levels.size(); ++level) {
    for (std::size_t first = 0; first < levels[level]; first += 2)
      places.push_back({level, first, std::min<std::size_t>(2, levels[level] - first)});
  }
  return places;
}

}  // namespace fabric::gateway
