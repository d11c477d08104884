// A frame synchroniser: it plays a feed that has a clock of its own on the gateway's. It does no I/O.
//
// Picture and sound are read at one point of the feed's timeline, so they cannot part. That point is steered
// to stay one buffer behind the slower stream's arrival. Sound is resampled, and pictures repeat or drop. All
// times are counts of samples: `now` on the gateway's clock, and `time` on the feed's.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gateway/ancillary.h"
#include "gateway/tracks.h"

struct AVFrame;

namespace fabric::gateway {

using Frame = std::shared_ptr<AVFrame>;

class Synchroniser {
 public:
  // `channels` are those of each audio level. Pictures lead it to a new timeline, or sound if it has none.
  Synchroniser(std::vector<std::size_t> channels, double buffer, bool has_pictures = true)
      : channels_(std::move(channels)), buffer_(buffer), has_pictures_(has_pictures) {}

  // These return false for a timestamp that fits nowhere.
  bool add_picture(double now, double time, Frame picture);
  bool add_sound(double now, double time, TrackPlace place, std::span<const float> sound);
  void add_data(double time, PictureData data);

  // Replaces the places that are owed sound. Any that is then given some is owed it too.
  void expect(Claims claims);

  // A level has no sound for a frame if any is lacking that it is owed, since silence would pass for the
  // feed's.
  struct Played {
    Frame picture;                              // null if there has been none lately
    std::vector<std::vector<float>> sound;      // by level; none if the whole feed has stopped
    std::map<std::size_t, std::string> faults;  // why, by each level that has none
    bool frozen = false;                        // the next picture is overdue
    PictureData data;
    std::size_t levels_fed = 0;  // with sound from a track; one that the feed has no track for is silent
  };
  Played play(double now, std::int64_t samples);

 private:
  struct Arrivals {
    int strays = 0;  // in a row
    bool late = false;
    std::optional<double> last;  // the time of the last that was admitted
    double transit = 0;          // likewise
    double step = 0;             // from the one before that
  };

  // Samples are kept end to end, for their clock need not be that of their timestamps.
  struct Track {
    std::deque<float> sound;
    std::int64_t first = 0;
    double skew = 0;  // a sample's number less its time
    double measured_skew = 0;
  };

  bool admit(double now, double time, Arrivals& arrivals, bool leads);
  void steer(double now, double samples);
  void begin_timeline(double now, double transit);
  Frame pick(double middle);
  std::string fault_of(TrackPlace place) const;
  void play_track(TrackPlace place, Track& track, double time, double slew, std::span<float> out) const;

  std::vector<std::size_t> channels_;
  double buffer_;
  bool has_pictures_;
  Claims claims_;
  bool running_ = false;
  double heard_ = 0;
  double delay_ = 0;  // now less time, of what plays
  double wanted_delay_ = 0;
  double window_began_ = 0;
  std::optional<double> slowest_;  // the most of now less time, in this window
  Arrivals picture_arrivals_;
  std::map<TrackPlace, Arrivals> sound_arrivals_;

  std::deque<std::pair<double, Frame>> pictures_;
  double lean_ = 0;
  std::deque<std::pair<double, PictureData>> data_;
  std::map<TrackPlace, Track> tracks_;  // that have sound to play
};

}  // namespace fabric::gateway
