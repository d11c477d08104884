// Whether each plane by itself had brought all that a frame needed by the time that it was due.
#pragma once

#include <queue>

#include "node/core/feeds.h"

namespace fabric {

class Punctuality {
 public:
  // One level of a frame that has just been written.
  struct Need {
    std::size_t output = 0;
    std::size_t level = 0;
    FlowId flow = 0;
    FrameParts packets;
    bool played = false;
    std::optional<StampSpan> confirmation;  // of its clock, if it played with another
    PlantTime start;
    PlantTime end;
    PlantTime due;
    bool two_clocks = false;               // whether or not they play
    std::optional<StampSpan> beside = {};  // that other clock, unless it is this node's own
  };

  explicit Punctuality(const Feeds& feeds) : feeds_(feeds) {}

  void note(PlantTime now, const Need& need);

  // Looks again at the planes that were behind. Returns when the next of those is due.
  PlantTime review(PlantTime now);

  Timeliness of(PlantTime now, std::size_t output, FlowId flow) const;

 private:
  // Frames with one flaw, each soon after the last.
  struct Spell {
    PlantTime since;
    PlantTime until;  // unless there is another
    bool lasting = false;

    void note(PlantTime now, Nanos frame, Nanos patience);
    bool holds(PlantTime now) const { return lasting && since <= now && now < until; }
  };

  // Of a plane that has been behind.
  struct Record {
    bool caught_up = false;  // when it was last behind. Only then is it worth a wake-up to see how soon
    Spell late;
    Spell close;  // with too little in hand

    // Of separate runs of frames that only the other plane saved.
    PlantTime saved_at;
    int saved = 0;
    PlantTime doubted_until;

    void note_saved(PlantTime now, Nanos window);
  };

  // All that a frame touches while both planes are on time.
  struct Level {
    FlowId flow = kNoFlow;
    bool needs_confirmation = false;
    bool two_clocks = false;
    bool has_records = false;  // otherwise those in its place are of an earlier flow
    std::array<bool, std::size(kPlanes)> has_been_on_time{};
  };
  using Records = std::array<Record, std::size(kPlanes)>;

  struct Behind {
    Need need;
    Plane plane;
    PlantTime look_at;
    bool close = false;
    bool operator<(const Behind& other) const { return look_at > other.look_at; }
  };

  Record& record_of(const Need& need, Plane plane);
  bool is_met(PlantTime now, const Need& need, Plane plane) const;
  bool is_close(PlantTime time, const Need& need, Plane plane) const;

  const Feeds& feeds_;
  std::vector<std::array<Level, kMaxLevels>> outputs_;
  std::array<std::vector<Records>, kMaxLevels> records_;  // by level, then output
  std::priority_queue<Behind> behind_;
};

}  // namespace fabric
