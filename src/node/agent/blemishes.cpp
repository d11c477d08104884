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

// A run is of the first level that is marked, so the loss of an earlier one begins another.
void Blemishes::add(const OutputFrame& frame, FrameNumber first, FrameNumber last, Mark mark,
                    std::uint8_t level) {
  const Destination& spec = plant_->destinations[frame.destination];
  const Flows route = route_of(frame);
  const auto goes_on = [&](const pb::Blemish& run) {
    const Nanos gap = due_at(spec, first - 1) - due_at(spec, FrameNumber{run.last_frame()});
    return std::chrono::abs(gap) < kGap && (run.mark() == 0) == (mark == Mark::none) &&
           level >= run.marked_level() && decode_flows(run.active()) == route;
  };
  const auto extend = [&](pb::Blemish& run) {
    if (run.frames() == 0) {
      run.set_destination(frame.destination);
      run.set_first_frame(first.value);
      run.set_mark(static_cast<std::uint32_t>(mark));
      run.set_marked_level(level);
      append_flows(*run.mutable_active(), route);
    }
    run.set_last_frame(last.value);
    run.set_frames(run.frames() + (last - first + 1));
  };
  std::vector<MarkedSpan>& runs = runs_[frame.destination];
  if (runs.empty() || !goes_on(runs.back().blemish)) runs.emplace_back();
  MarkedSpan& run = runs.back();
  if (!run.blemish.open()) run.changed = 0;
  if (run.tail.frames() == 0) run.own_last = run.blemish.last_frame();
  extend(run.blemish);
  if (level == run.blemish.marked_level()) return run.tail.Clear();
  extend(run.tail);
  if (due_at(spec, last) - due_at(spec, FrameNumber{run.own_last}) >= kGap) split_off_tail(runs);
}

// Not as soon as its level plays again, or losses that fall on one level and another by turns would be a run
// each.
void Blemishes::split_off_tail(std::vector<MarkedSpan>& runs) {
  MarkedSpan& run = runs.back();
  pb::Blemish tail = std::exchange(run.tail, {});
  run.blemish.set_last_frame(run.own_last);
  run.blemish.set_frames(run.blemish.frames() - tail.frames());
  run.changed = 0;
  runs.push_back({std::move(tail)});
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
