// Runs of marked or skipped frames. A report shows only each destination's latest frame, so a short run would
// go unseen. The frames on which an output starts and stops are reported in the same way.
//
// Frames are lost when the plant is busiest, so losing one must cost less than playing it. It only extends
// its output's record. While the node has no CPU time, the replicas hear only where each output's losses
// began, and the runs follow when there is time.
#pragma once

#include <functional>
#include <map>

#include "base/media/output.h"
#include "control/control.pb.h"
#include "control/observation.h"
#include "node/agent/outage_journal.h"
#include "plant/strain.h"

namespace fabric {

namespace pb {
class HandOverState;
}

class Blemishes {
 public:
  // `id` tells its numbers from those of any other process.
  Blemishes(const Plant& plant, std::uint64_t id) : plant_(&plant), journal_(id) {}

  void recall(const pb::Blemish& run) { journal_.add(run, Age::recalled); }  // of the node's last run
  void forget_recalled() { journal_.forget_recalled(); }

  void take_edition(const Plant& plant);
  void set_strain(Strain strain) { strain_ = strain; }

  // `route` is the crosspoint's before this frame, if it had one.
  void note(const OutputFrame& frame, const Route* route, Mark mark, std::uint8_t level);
  void note_covered(const OutputFrame& frame, const Route& route, const Standin& standin);
  void note_skipped(const OutputFrame& next, const Route* route, FrameNumber first);
  void note_clear(const OutputFrame& frame);  // the first whole one after a marked one or a fallback
  void note_start(const OutputFrame& frame);

  // Before it takes the edition that removes this output, whose `last` frame was of that route.
  void note_stop(DestinationId destination, const Flows& route, FrameNumber last, PlantTime now);

  // Notes which runs have begun or ended since the last report. `written` gives an output's latest frame.
  void survey(PlantTime now, std::uint64_t number, const std::function<FrameNumber(DestinationId)>& written);

  void on_grant(ProcessId replica, const pb::Grant& grant) { journal_.on_grant(replica, grant.place()); }
  void forget(PlantTime now);  // what has ended, once most replicas have stored it

  // Adds those that did so after report `since`, which that replica holds. A node's last report has them all.
  void report(ProcessId replica, std::uint64_t since, pb::Report& report, bool is_last = false);

  bool write_news(pb::JournalEntry& entry);  // for the disk; returns whether there are any

  void write_hand_over(pb::HandOverState& out) const;
  void inherit(const pb::HandOverState& old);

 private:
  using Age = OutageJournal::Age;

  // As in pb::Blemish. With no frames, it is no run.
  struct LostRun {
    FrameNumber first;
    FrameNumber last;
    Nanos first_offset{0};
    Nanos end_offset{0};
    std::uint32_t frames = 0;
    Mark mark = Mark::none;
    std::uint8_t level = 0;
    bool cleared = false;
    Flows route;
    std::string source;  // named only when an edition comes, which may remove it
    std::string fallback;
    bool covered = false;
    std::optional<std::string> next_source;
    std::vector<std::uint32_t> gaps;
    bool ended = false;
  };

  // One output's, while it has runs that are not in the journal.
  struct Record {
    LostRun run;   // the latest
    LostRun tail;  // its frames since `own_last`, on which only later levels were marked
    FrameNumber own_last;
    Nanos own_end_offset{0};
    std::vector<LostRun> held_back;  // they have ended, and the replicas take the first to go on
    bool open = false;               // as they are told, like the next two
    std::int64_t minute = 0;
    FrameNumber told_last;
    std::uint64_t changed = 0;  // the report; zero until one has had it as it is
  };

  bool has_no_time() const;
  void add(DestinationId destination, const Flows& route, FrameNumber first, FrameNumber last, Mark mark,
           std::uint8_t level, std::string_view fallback = {}, bool covered = false);
  std::string_view fallback_of(const OutputFrame& frame) const;
  void end_run(DestinationId destination, Record& record, bool cleared);
  void release(DestinationId destination, Record& record);
  void survey(PlantTime now, DestinationId destination, FrameNumber written, Record& record);
  void list_open(std::uint64_t since, google::protobuf::RepeatedPtrField<pb::Blemish>& out) const;
  void name_source(DestinationId destination, LostRun& run) const;
  pb::Blemish encoded(DestinationId destination, LostRun run) const;
  static LostRun decoded(const pb::Blemish& run);

  const Plant* plant_;
  Strain strain_ = Strain::none;
  std::map<DestinationId, Record> records_;
  OutageJournal journal_;
  double may_release_ = 0;  // runs that were held back
  std::size_t most_records_ = 0;
  std::uint64_t surveys_ = 0;  // the number of the last
  std::uint64_t written_ = 0;  // and of the last that the disk has
  PlantTime surveyed_;
  std::uint32_t set_backs_ = 0;
  std::optional<PlantTime> kept_from_;  // as in a report
};

}  // namespace fabric
