#include "node/agent/blemishes.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {
namespace {

// Marked frames of one route that are closer than this are one run.
constexpr Nanos kGap = 2 * timing::kReportPeriod;

Flows route_of(const OutputFrame& frame) {
  Flows route;
  for (const OutputLevel& each : frame.levels) route.push_back(each.flow);
  return route;
}

}  // namespace

void Blemishes::note(const OutputFrame& frame, Mark mark, std::uint8_t level) {
  add(frame, frame.frame, frame.frame, mark, level);
}

void Blemishes::note_skipped(const OutputFrame& next, FrameNumber first) {
  add(next, first, next.frame - 1, Mark::none, 0);
}

void Blemishes::note_start(const OutputFrame& frame) {
  pb::Blemish& start = starts_.emplace_back().frame;
  start.set_destination(frame.destination);
  start.set_first_frame(frame.frame.value);
  start.set_last_frame(frame.frame.value);
  append_flows(*start.mutable_active(), route_of(frame));
}

void Blemishes::add(const OutputFrame& frame, FrameNumber first, FrameNumber last, Mark mark,
                    std::uint8_t level) {
  const Destination& spec = plant_->destinations[frame.destination];
  const Flows route = route_of(frame);
  const auto goes_on = [&](const pb::Blemish& run) {
    const Nanos gap = due_at(spec, first - 1) - due_at(spec, FrameNumber{run.last_frame()});
    return std::chrono::abs(gap) < kGap && (run.mark() == 0) == (mark == Mark::none) &&
           decode_flows(run.active()) == route;
  };
  std::vector<MarkedSpan>& runs = runs_[frame.destination];
  if (runs.empty() || !goes_on(runs.back().blemish)) {
    pb::Blemish& begun = runs.emplace_back().blemish;
    begun.set_destination(frame.destination);
    begun.set_first_frame(first.value);
    begun.set_mark(static_cast<std::uint32_t>(mark));
    begun.set_marked_level(level);
    append_flows(*begun.mutable_active(), route);
  }
  MarkedSpan& run = runs.back();
  if (!run.blemish.open()) run.changed = 0;
  run.blemish.set_last_frame(last.value);
  run.blemish.set_frames(run.blemish.frames() + (last - first + 1));
}

void Blemishes::survey(PlantTime now, std::uint64_t number) {
  for (auto& [destination, runs] : runs_) {
    const Destination& spec = plant_->destinations[destination];
    const auto ended_for = [&](const MarkedSpan& run) {
      return now - run.left_at.value_or(due_at(spec, FrameNumber{run.blemish.last_frame()} + 2));
    };
    for (MarkedSpan& run : runs) {
      if (ended_for(run) < -timing::kFarAhead) run.left_at = now;
      const bool open = &run == &runs.back() && !run.left_at && ended_for(run) <= 0ns;
      if (run.changed == 0 || open != run.blemish.open()) run.changed = number;
      run.blemish.set_open(open);
    }
    std::erase_if(runs, [&](const MarkedSpan& run) {
      return run.changed != number && ended_for(run) > timing::kBlemishesKept;
    });
  }
  std::erase_if(runs_, [](const auto& each) { return each.second.empty(); });
  for (Start& start : starts_) {
    if (start.report == 0) start = {start.frame, number, now};
  }
  std::erase_if(starts_,
                [&](const Start& start) { return abs(now - start.reported) > timing::kBlemishesKept; });
}

void Blemishes::report(std::uint64_t since, pb::Report& report) const {
  for (const Start& start : starts_) {
    if (start.report > since) *report.add_starts() = start.frame;
  }
  for (const auto& [destination, runs] : runs_) {
    for (const MarkedSpan& run : runs) {
      if (run.changed > since) *report.add_blemishes() = run.blemish;
    }
  }
}

}  // namespace fabric
