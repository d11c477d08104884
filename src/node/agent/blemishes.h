// Runs of marked or skipped frames. A report shows only each destination's latest frame, so a short run would
// go unseen. The frames on which an output starts and stops are reported in the same way.
#pragma once

#include <functional>
#include <map>

#include "base/media/output.h"
#include "control/control.pb.h"
#include "control/observation.h"
#include "node/agent/untold_runs.h"

namespace fabric {

namespace pb {
class HandOverState;
}

class Blemishes {
 public:
  explicit Blemishes(const Plant& plant) : plant_(&plant) {}

  void take_edition(const Plant& plant) { plant_ = &plant; }

  void note(const OutputFrame& frame, Mark mark, std::uint8_t level);
  void note_skipped(const OutputFrame& next, FrameNumber first);
  void note_start(const OutputFrame& frame);

  // Before it takes the edition that removes this output, whose `last` frame was of that route.
  void note_stop(DestinationId destination, const Flows& route, FrameNumber last, PlantTime now);

  // Notes which runs have begun or ended since the last report. `written` gives an output's latest frame.
  void survey(PlantTime now, std::uint64_t number, const std::function<FrameNumber(DestinationId)>& written);

  // Drops what has ended, once most replicas have had time to store it. They hold report `held`.
  void forget(PlantTime now, std::uint64_t held);

  // Adds those that did so after report `since`, which that replica holds.
  void report(ProcessId replica, std::uint64_t since, pb::Report& report);

  void write_hand_over(pb::HandOverState& out) const;
  void inherit(const pb::HandOverState& old);

 private:
  struct MarkedSpan {
    pb::Blemish blemish;
    std::uint64_t changed = 0;                        // the report; zero until one has had it as it is
    std::optional<PlantTime> left_at = std::nullopt;  // when the time went back from it, or its output went
    pb::Blemish tail = {};  // its frames since `own_last`, on which only later levels were marked
    std::int64_t own_last = 0;
    std::int64_t own_end_offset = 0;
    std::optional<PlantTime> held_since = std::nullopt;  // by most replicas, as it is
  };

  // An output's start or stop.
  struct Edge {
    pb::Blemish frame;
    std::uint64_t report = 0;  // the first to have it
    std::optional<PlantTime> held_since = std::nullopt;
  };

  void add(DestinationId destination, const Flows& route, FrameNumber first, FrameNumber last, Mark mark,
           std::uint8_t level);
  Nanos ended_for(PlantTime now, const MarkedSpan& run) const;
  static void split_off_tail(std::vector<MarkedSpan>& runs);

  const Plant* plant_;
  std::map<DestinationId, std::vector<MarkedSpan>> runs_;  // in order
  std::vector<Edge> edges_;
  UntoldRuns untold_;  // earlier than `runs_`
  std::optional<PlantTime> untold_held_since_;
  std::uint64_t held_ = 0;
  PlantTime surveyed_;
  std::uint32_t set_backs_ = 0;
  std::optional<PlantTime> kept_from_;  // as in a report
};

}  // namespace fabric
