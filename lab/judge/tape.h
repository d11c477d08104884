// Everything that one destination output, as runs of like frames.
#pragma once

#include <boost/json/fwd.hpp>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/io/bytes.h"
#include "base/media/mark.h"
#include "lab/judge/grid.h"

namespace fabric::lab {

// Why a frame is not clean. A frame with several flaws gets the first.
enum class Flaw : std::uint8_t {
  none,
  corrupt,      // some byte is not the test signal's, or a marked level is not black or silent
  misaligned,   // by more than one sample, in true capture time
  slipped,      // other frames or samples than its number says, so some are lost or repeated
  repeated,     // its number was output before
  mislabelled,  // the slot names another source or due time than it holds
  marked,
  mixed,  // twins output other sources, so a receiver that merges them may get some of each
  late,
  unseen,   // it may have been on time, but the judge was not looking
  skipped,  // never written
  unread,   // overwritten before the judge read it
};

std::string_view name_of(Flaw flaw);

// The report's name for it: a marked frame goes by its mark. A ring's byte may hold any value.
std::string cause_of(Flaw flaw, Mark mark);

inline bool is_clock_mark(Mark mark) { return mark == Mark::clock_bound || mark == Mark::clock_unconfirmed; }

// Only streams from outside can earn these. A drill sends none, so no fault excuses one.
inline bool is_foreign_mark(Mark mark) { return mark == Mark::out_of_step || mark == Mark::other_stream; }

// On a level of which nothing is known, as before a restarted node has its routes.
inline constexpr FlowId kUnknownFlow = kNoFlow - 1;

// What the judge made of one frame.
struct Finding {
  std::int64_t frame = 0;
  Flaw flaw = Flaw::none;
  Mark mark = Mark::none;           // of the first marked level
  std::uint32_t marked_levels = 0;  // one bit a level
  std::uint32_t clock_levels = 0;   // those of them that were marked for their clock
  Nanos skew{0};
  bool parts =
      false;  // its essences share a clock and start together, but are over a sample apart at its end
  TrueTime due;
  TrueTime seen;
  Nanos offset{0};  // the link offset that its stated due time implies

  // On a tape, a frame of a fallback is one that its route has lost: it has that route, with all of it
  // marked. So whatever is asked of marked frames is asked of these.
  std::uint8_t fallback = 0;         // which, from 1
  std::uint32_t fallback_marks = 0;  // its own marked levels, to which `mark` and `clock_levels` refer
};

struct FrameSpan : Finding {
  std::int64_t end = 0;  // `frame` is the first, and this is one past the last
  TrueTime last_due;
  Nanos latest{0};          // the most by which a frame was seen after its nominal due time
  std::uint32_t route = 0;  // where its flows are kept
  bool route_known = false;

  bool was_read() const { return flaw != Flaw::skipped && flaw != Flaw::unread; }
  bool plays(std::size_t level) const { return flaw != Flaw::skipped && (marked_levels >> level & 1) == 0; }
};

class Tape {
 public:
  explicit Tape(const Destination& destination)
      : grid_(destination.rate, destination.link_offset, std::make_shared<Slews>()),
        levels_(destination.levels.size()),
        fallbacks_(destination.fallbacks.size()) {}

  // Frames that were passed over since the last call get `gap` as their flaw.
  void add(const Finding& finding, std::span<const FlowId> route, Flaw gap);

  // Fetches what the next `add` will touch.
  void prefetch_for() const {
    if (runs_.empty()) return;
    prefetch<true>(&runs_.back(), sizeof(FrameSpan));
    prefetch(&flows_[flows_.size() - levels_], levels_ * sizeof(FlowId));
  }

  // Frames due before `time` that never came count as skipped.
  void close(TrueTime time);

  // Gives a flaw to frames that were read, unless they have a worse one.
  void blame(std::int64_t from, std::int64_t end, Flaw flaw);

  // Becomes what a receiver would have had of this output and its twin's. In tape_twins.cpp.
  void merge(const Tape& twin);

  // The link offsets that frames stated, each under the first frame of a series that stated it.
  const std::map<std::int64_t, Nanos>& stated_offsets() const { return stated_offsets_; }

  const Grid& grid() const { return grid_; }
  const std::vector<FrameSpan>& runs() const { return runs_; }
  const std::vector<Finding>& repeats() const { return repeats_; }  // the first few
  std::span<const FlowId> route(const FrameSpan& run) const { return {flows_.data() + run.route, levels_}; }

  // The run that holds the frame, and all later ones.
  std::span<const FrameSpan> from(std::int64_t frame) const;
  std::span<const FrameSpan> from(TrueTime due) const;

  // The first run with a known route that holds this frame or a later one.
  const FrameSpan* known_from(std::int64_t frame) const;

  // Whether this frame and the one before were both seen, on different routes.
  bool cuts_on(std::int64_t frame) const;

  // Between true time and frames, by the nearest run. The tape must not be empty.
  TrueTime due(std::int64_t frame) const;
  std::int64_t first_due_at(TrueTime time) const;

  // For a judge on another host. `load` throws if the record does not fit this destination.
  boost::json::value save() const;
  void load(const boost::json::value& record);

 private:
  void append(const Finding& finding, std::span<const FlowId> route);
  void append(const Tape& from, FrameSpan run, std::span<const FlowId> route, std::int64_t first,
              std::int64_t end);
  void pass_over(std::int64_t end, Flaw flaw);
  std::size_t begin_run_at(std::int64_t frame);  // returns its place

  Grid grid_;
  std::size_t levels_;
  std::size_t fallbacks_;
  Nanos last_offset_ = Nanos::min();
  std::vector<FrameSpan> runs_;
  std::vector<FlowId> flows_;
  std::vector<Finding> repeats_;
  std::map<std::int64_t, Nanos> stated_offsets_;
};

}  // namespace fabric::lab
