// Which of a plant's channels each sound track of a transport stream stands for. It does no I/O.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <span>
#include <string>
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
// been heard. A track that has one of the `kept` places still begins there.
std::vector<TrackPlace> place_tracks(std::span<const std::size_t> tracks, std::span<const std::size_t> levels,
                                     std::span<const TrackPlace> kept = {});

// A place that is owed sound.
struct Claim {
  std::size_t track = 0;   // from 0
  std::string fault = {};  // why none may come, if that is known: what follows "track 1"

  bool operator==(const Claim&) const = default;
};
using Claims = std::map<TrackPlace, Claim>;

// The sound tracks that one connection has listed, by PID. Each keeps its place, whether it plays or not.
class Lineup {
 public:
  explicit Lineup(std::vector<std::size_t> levels) : levels_(std::move(levels)) {}

  void list(std::span<const int> pids);  // as the feed's tables now do

  // These two are for a track that is listed.
  std::optional<TrackPlace> hear(int pid, std::size_t channels);
  void set_fault(int pid, std::string fault);  // until it is heard again

  Claims claims() const;

 private:
  struct Track {
    int pid = 0;
    bool listed = true;
    std::string fault = "is listed, but is not sent";
  };

  std::size_t index_of(int pid) const;

  std::vector<std::size_t> levels_;
  std::vector<Track> tracks_;
  std::vector<std::size_t> widths_;  // the most channels that each has had
  std::vector<TrackPlace> places_;
};

// For a feed that goes out. Pairs are what every decoder takes, and unlike surround they filter no channel.
std::vector<TrackPlace> in_pairs(std::span<const std::size_t> levels);

}  // namespace fabric::gateway
