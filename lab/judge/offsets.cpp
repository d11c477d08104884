#include "lab/judge/offsets.h"

#include <algorithm>

namespace fabric::lab {
namespace {

constexpr Nanos kOffsetNotice = 2s;    // from a change to its first frame
constexpr Nanos kToHearOfOffset = 1s;  // with no fault
constexpr Nanos kToRegainContact = 2s;
constexpr Nanos kLongestCatchUp = 100ms;  // after a greater fall, frames are skipped

// Faults must have stood between the node and the registry from when the change was made until lately.
class Earshot {
 public:
  Earshot(const Tape& tape, ProcessId node, const FaultLog& faults)
      : tape_(tape), node_(node), faults_(faults) {}

  // Of the change that begins on `first`.
  bool may_lack(std::int64_t first, std::int64_t frame) {
    constexpr Nanos kStep = 100ms;
    TrueTime& hears_by =
        hears_by_.try_emplace(first, tape_.due(first) - kOffsetNotice + kToHearOfOffset).first->second;
    const TrueTime due = tape_.due(frame);
    while (hears_by < due && faults_.may_cut_off(node_, {hears_by - kToRegainContact, hears_by}))
      hears_by += kStep;
    return due <= hears_by;
  }

 private:
  const Tape& tape_;
  ProcessId node_;
  const FaultLog& faults_;
  std::map<std::int64_t, TrueTime> hears_by_;
};

}  // namespace

std::int64_t KeptOffsets::frame_for(Nanos instant, std::int64_t planned) const {
  if (frames_.empty()) return planned;
  // From well before, since due times go back where an offset jumps down.
  std::int64_t frame = planned - kLongestOffset / grid_.period() - 1;
  while (grid_.due(frame) < instant) ++frame;
  return frames_.contains(frame) || frames_.contains(planned) ? frame : planned;
}

bool KeptOffsets::overtakes(const FrameSpan& run, std::int64_t frame) const {
  const auto later = frames_.lower_bound(frame);
  if (later == frames_.begin() || frames_.contains(frame)) return false;
  const Nanos heard = grid_.due(*std::prev(later)) + grid_.period();  // or it would have kept one more
  if (run.flaw == Flaw::late) return grid_.due(frame) + kLateAfter < heard;
  return run.flaw == Flaw::skipped && grid_.due(frame) < heard &&
         grid_.due(run.frame) + kLongestCatchUp < heard;
}

KeptOffsets settle_offsets(Tape& tape, ProcessId node, const FaultLog& faults) {
  struct Charge {
    std::int64_t from = 0;
    std::int64_t end = 0;
    Flaw flaw = Flaw::none;
  };
  std::vector<Charge> charges;
  const auto charge = [&](std::int64_t frame, Flaw flaw) {
    if (charges.empty() || charges.back().end != frame || charges.back().flaw != flaw)
      charges.push_back({frame, frame, flaw});
    ++charges.back().end;
  };

  const Grid& grid = tape.grid();
  const auto& stated = tape.stated_offsets();
  KeptOffsets kept(grid);
  if (!grid.has_changes() && stated.size() == 1 &&
      grid.lack_shown_by(stated.begin()->first, stated.begin()->second))
    return kept;  // as most do, and a large plant has a billion frames
  Earshot earshot(tape, node, faults);
  std::int64_t had_all_before = 0;  // the node has shown that it has the changes that begin before this frame
  for (const FrameSpan& run : tape.runs()) {
    for (std::int64_t frame = run.frame; run.was_read() && frame < run.end; ++frame) {
      const Nanos offset = std::prev(stated.upper_bound(frame))->second;
      const std::optional<Grid::Lack> lack = grid.lack_shown_by(frame, offset);
      if (!lack) {
        charge(frame, Flaw::mislabelled);
        continue;
      }
      had_all_before = std::max(had_all_before, lack->earliest);
      if (lack->latest == Grid::Lack::kNothing) continue;
      grid.note_outdated(frame, offset);
      if (lack->latest >= had_all_before && earshot.may_lack(lack->latest, frame)) {
        kept.add(frame);
      } else {
        charge(frame, Flaw::late);
      }
    }
  }
  for (const Charge& each : charges) tape.blame(each.from, each.end, each.flaw);
  return kept;
}

}  // namespace fabric::lab
