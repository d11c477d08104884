#include "gateway/tracks.h"

#include <algorithm>

namespace fabric::gateway {

std::vector<TrackPlace> place_tracks(std::span<const std::size_t> tracks, std::span<const std::size_t> levels,
                                     std::span<const TrackPlace> kept) {
  std::vector<TrackPlace> places;
  for (std::size_t level = 0, first = 0; level < levels.size() && places.size() < tracks.size();) {
    const std::size_t at = places.size(), channels = tracks[at];
    const std::size_t room = levels[level] - first;
    const bool next_is_kept = at + 1 < kept.size();
    if (next_is_kept
            ? kept[at + 1].level != level
            : levels[level] <= 2 || channels >= room || tracks.size() - at <= levels.size() - level) {
      // A lone mono track is heard on both sides, but the last of several is one channel like the others.
      places.push_back({level++, first, first > 0 ? std::min(room, channels) : room});
      first = 0;
    } else if (channels > 0) {
      places.push_back({level, first, next_is_kept ? kept[at].count : channels});
      first += places.back().count;
    } else {
      break;
    }
  }
  return places;
}

std::size_t Lineup::index_of(int pid) const {
  return std::ranges::find(tracks_, pid, &Track::pid) - tracks_.begin();
}

// A new PID stands in for one that has left only at the same point of the list. Otherwise it is a new track.
void Lineup::list(std::span<const int> pids) {
  for (Track& track : tracks_) track.listed = std::ranges::count(pids, track.pid) != 0;
  std::size_t next = 0;
  for (const int pid : pids) {
    std::size_t at = index_of(pid);
    if (at == tracks_.size() && next < at && !tracks_[next].listed) {
      tracks_[at = next] = {pid};
    } else if (at == tracks_.size()) {
      tracks_.push_back({pid});
    }
    next = at + 1;
  }
  widths_.resize(tracks_.size());
  // A new track can make the place of an unheard one depend on its width. Nothing has played there yet.
  while (!places_.empty() && widths_[places_.size() - 1] == 0) places_.pop_back();
  places_ = place_tracks(widths_, levels_, places_);
}

std::optional<TrackPlace> Lineup::hear(int pid, std::size_t channels) {
  const std::size_t at = index_of(pid);
  tracks_.at(at).fault.clear();
  widths_[at] = std::max(widths_[at], channels);
  places_ = place_tracks(widths_, levels_, places_);
  return at < places_.size() ? std::optional(places_[at]) : std::nullopt;
}

void Lineup::set_fault(int pid, std::string fault) { tracks_.at(index_of(pid)).fault = std::move(fault); }

Claims Lineup::claims() const {
  const auto claim = [&](std::size_t at) {
    return Claim{at, tracks_[at].listed ? tracks_[at].fault : "has left the feed's tables"};
  };
  Claims claims;
  for (std::size_t at = 0; at < places_.size(); ++at) claims[places_[at]] = claim(at);
  // A guess at an unheard track's width could put the rest on others' channels, so their levels wait for it.
  std::vector<std::size_t> narrowest = widths_;
  std::ranges::replace(narrowest, std::size_t{0}, std::size_t{1});
  const std::vector<TrackPlace> possible = place_tracks(narrowest, levels_, places_);
  for (std::size_t at = places_.size(); at < possible.size(); ++at)
    claims[possible[at]] = claim(places_.size());
  return claims;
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
