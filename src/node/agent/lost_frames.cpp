#include "node/agent/lost_frames.h"

#include <utility>

#include "control/timing.h"

namespace fabric {

void LostFrames::note(DestinationId destination, FrameNumber first, FrameNumber end, Mark mark,
                      std::uint8_t level) {
  Record& record = records_[destination];
  // Frames that were whole, though late, were seen between this loss and the one before.
  const bool follows_whole = std::exchange(record.parted, false);
  if (record.runs.empty() || record.runs.back().end < first || follows_whole)
    record.runs.push_back({first, end});
  record.runs.back().end = std::max(record.runs.back().end, end);
  record.mark = mark;
  record.level = level;
  if (is_lack_of_media(mark)) record.lacked_until = end;
}

void LostFrames::note_late(DestinationId destination, FrameNumber frame) {
  Record& record = records_[destination];
  record.parted = false;
  note(destination, frame, frame + 1, Mark::none, 0);
  LostSpan& run = record.runs.back();
  record.parted = ++run.late < run.end - run.first;
}

bool LostFrames::lacks_media(DestinationId destination, Rate rate, FrameNumber latest) const {
  const auto found = records_.find(destination);
  return found != records_.end() &&
         latest + 1 - found->second.lacked_until <= timing::kLossRecovery / frame_period(rate);
}

void LostFrames::forget_lack(DestinationId destination) {
  if (const auto found = records_.find(destination); found != records_.end()) found->second.lacked_until = {};
}

Losses LostFrames::review(DestinationId destination, Rate rate, FrameNumber latest, bool swamped) {
  const auto found = records_.find(destination);
  if (found == records_.end()) return {};
  const auto frames_in = [&](Nanos span) { return span / frame_period(rate); };
  const FrameNumber next = latest + 1;
  const FrameNumber since = next - frames_in(timing::kLossWindow);
  std::vector<LostSpan>& runs = found->second.runs;
  std::erase_if(runs, [since](const LostSpan& run) { return run.end <= since; });
  if (runs.empty()) {
    records_.erase(found);
    return {};
  }

  std::int64_t frames = 0;
  for (const LostSpan& run : runs) frames += run.end - std::max(run.first, since);
  const LostSpan& last = runs.back();
  const bool recurs =
      swamped || runs.size() >= timing::kLossRuns || last.late > frames_in(timing::kLongestCatchUp);
  if (!recurs || frames < timing::kLossFrames || next - last.end > frames_in(timing::kLossRecovery))
    return {};
  return {.frames = static_cast<std::uint32_t>(frames),
          .mark = found->second.mark,
          .level = found->second.level,
          .unbroken = found->second.mark != Mark::none && last.end == next &&
                      last.end - last.first > frames_in(timing::kFrameAge)};
}

}  // namespace fabric
