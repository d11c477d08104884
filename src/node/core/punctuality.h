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
    std::optional<StampSpan> word;  // of its clock, if it played with another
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
  struct Record {
    bool has_been_on_time = false;
    PlantTime late_since;
    PlantTime late_until;  // unless it is late again
    bool lasting = false;

    // Of separate runs of frames that only the other plane saved.
    PlantTime saved_at;
    int saved = 0;
    PlantTime doubted_until;

    void note_late(PlantTime now, Nanos frame, Nanos patience);
    void note_saved(PlantTime now, Nanos window);
  };

  struct Level {
    FlowId flow = kNoFlow;
    bool needs_word = false;
    std::array<Record, std::size(kPlanes)> planes{};
  };

  struct Behind {
    Need need;
    Plane plane;
    bool operator<(const Behind& other) const { return need.due > other.need.due; }
  };

  bool is_met(PlantTime now, const Need& need, Plane plane) const;

  const Feeds& feeds_;
  std::vector<std::array<Level, kMaxLevels>> outputs_;
  std::priority_queue<Behind> behind_;
};

}  // namespace fabric
