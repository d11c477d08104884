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
  };

  explicit Punctuality(const Feeds& feeds) : feeds_(feeds) {}

  void note(PlantTime now, const Need& need);

  // Looks again at the planes that were behind. Returns when the next of those is due.
  PlantTime review(PlantTime now);

  Carriages of(PlantTime now, std::size_t output, FlowId flow) const;

 private:
  // Frames with one flaw, each soon after the last.
  struct Spell {
    PlantTime since;
    PlantTime until;  // unless there is another
    bool lasting = false;

    void note(PlantTime now, Nanos frame, Nanos patience);
    bool holds(PlantTime now) const { return lasting && since <= now && now < until; }
  };

  struct Record {
    bool has_been_on_time = false;
    bool caught_up = false;  // when it was last behind. Only then is it worth a wake-up to see how soon
    Spell late;
    Spell close;  // with too little in hand

    // Of separate runs of frames that only the other plane saved.
    PlantTime saved_at;
    int saved = 0;
    PlantTime doubted_until;

    void note_saved(PlantTime now, Nanos window);
  };

  struct Level {
    FlowId flow = kNoFlow;
    bool needs_confirmation = false;
    std::array<Record, std::size(kPlanes)> planes{};
  };

  struct Behind {
    Need need;
    Plane plane;
    PlantTime look_at;
    bool close = false;
    bool operator<(const Behind& other) const { return look_at > other.look_at; }
  };

  bool is_met(PlantTime now, const Need& need, Plane plane) const;
  bool is_close(PlantTime time, const Need& need, Plane plane) const;

  const Feeds& feeds_;
  std::vector<std::array<Level, kMaxLevels>> outputs_;
  std::priority_queue<Behind> behind_;
};

}  // namespace fabric
