#include "node/agent/blemishes.h"

#include "control/codec.h"
#include "control/source_name.h"
#include "control/timing.h"

namespace fabric {
namespace {

// Marked frames of one route that are closer than this are one run.
constexpr Nanos kGap = 2 * timing::kReportPeriod;

// A node that is cut off repeats about so many old runs, which add 30 kB to each report. The rest wait.
constexpr std::size_t kMostRepeated = 1'000;

Flows route_of(const OutputFrame& frame) {
  Flows route;
  for (const OutputLevel& each : frame.levels) route.push_back(with_channels(each.flow, each.channels));
  return route;
}

pb::Blemish one_frame(const Plant& plant, DestinationId destination, const Flows& route, FrameNumber frame) {
  pb::Blemish one;
  one.set_destination(destination);
  one.set_first_frame(frame.value);
  one.set_last_frame(frame.value);
  one.set_first_offset(plant.destinations[destination].times().offset_of(frame).count());
  append_flows(*one.mutable_active(), route);
  for (std::string& name : source_names(plant, destination, route)) one.add_sources(std::move(name));
  return one;
}

void set_removed(const Destination& spec, pb::Blemish& run) {
  pb::Blemish::Removed& removed = *run.mutable_removed();
  removed.set_name(spec.name);
  for (const Level& level : spec.levels) removed.add_levels(level.name);
  removed.set_rate_num(spec.rate.num);
  removed.set_rate_den(spec.rate.den);
}

}  // namespace

void Blemishes::note(const OutputFrame& frame, Mark mark, std::uint8_t level) {
  add(frame.destination, route_of(frame), frame.frame, frame.frame, mark, level);
}

void Blemishes::note_skipped(const OutputFrame& next, FrameNumber first) {
  add(next.destination, route_of(next), first, next.frame - 1, Mark::none, 0);
}

void Blemishes::note_start(const OutputFrame& frame) {
  edges_.push_back({one_frame(*plant_, frame.destination, route_of(frame), frame.frame)});
}

// The replicas may have had the edition first, and made nothing of what they were told. So it is told again.
void Blemishes::note_stop(DestinationId destination, const Flows& route, FrameNumber last, PlantTime now) {
  const Destination& spec = plant_->destinations[destination];
  // A node that wakes from a stall may meet the edition before it writes a frame.
  if (due_at(spec, last) < now - timing::frame_age(spec.rate))
    add(destination, route, last + 1, first_due(spec, now) - 1, Mark::none, 0);
  if (const auto runs = runs_.find(destination); runs != runs_.end()) {
    for (MarkedSpan& run : runs->second) {
      set_removed(spec, run.blemish);
      run.changed = 0;
      run.left_at = now;
    }
    pb::Blemish& latest = runs->second.back().blemish;
    if (latest.last_frame() < last.value) latest.set_cleared(true);
  }
  edges_.push_back({one_frame(*plant_, destination, route, last)});
  edges_.back().frame.set_stopped(epoch_ns(now));
  for (Edge& edge : edges_) {
    if (edge.frame.destination() != destination) continue;
    set_removed(spec, edge.frame);
    edge.report = 0;
  }
  untold_.note_removed(destination, edges_.back().frame.removed());
}

// A run is of the first level that is marked, so the loss of an earlier one begins another.
void Blemishes::add(DestinationId destination, const Flows& route, FrameNumber first, FrameNumber last,
                    Mark mark, std::uint8_t level) {
  const Destination& spec = plant_->destinations[destination];
  const auto goes_on = [&](const pb::Blemish& run) {
    const Nanos gap = due_at(spec, first - 1) - due_at(spec, FrameNumber{run.last_frame()});
    return !run.cleared() && std::chrono::abs(gap) < kGap && (run.mark() == 0) == (mark == Mark::none) &&
           level >= run.marked_level() && decode_flows(run.active()) == route;
  };
  const auto extend = [&](pb::Blemish& run) {
    if (run.frames() == 0) {
      run.set_destination(destination);
      run.set_first_frame(first.value);
      run.set_first_offset(spec.times().offset_of(first).count());
      run.set_mark(static_cast<std::uint32_t>(mark));
      run.set_marked_level(level);
      append_flows(*run.mutable_active(), route);
      // The log names no other level, and a plant that is short of CPU reports a run for every output.
      if (mark != Mark::none) run.set_source(source_names(*plant_, destination, route)[level]);
    }
    run.set_last_frame(last.value);
    run.set_end_offset(spec.times().offset_of(last + 1).count());
    run.set_frames(run.frames() + (last - first + 1));
  };
  std::vector<MarkedSpan>& runs = runs_[destination];
  if (runs.empty() || !goes_on(runs.back().blemish)) runs.emplace_back();
  MarkedSpan& run = runs.back();
  const auto minute_of = [&](FrameNumber frame) {
    return due_at(spec, frame).time_since_epoch() / timing::kRunReminder;
  };
  if (!run.blemish.open() || minute_of(last) != minute_of({run.blemish.last_frame()})) run.changed = 0;
  if (run.tail.frames() == 0) {
    run.own_last = run.blemish.last_frame();
    run.own_end_offset = run.blemish.end_offset();
  }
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
  run.blemish.set_end_offset(run.own_end_offset);
  run.blemish.set_frames(run.blemish.frames() - tail.frames());
  run.changed = 0;
  runs.push_back({std::move(tail)});
}

Nanos Blemishes::ended_for(PlantTime now, const MarkedSpan& run) const {
  const Destination& spec = plant_->destinations[run.blemish.destination()];
  return now - run.left_at.value_or(due_at(spec, FrameNumber{run.blemish.last_frame()} + 2));
}

// Only frames can show that a run is over. The time cannot, since it passes in a stall too.
void Blemishes::survey(PlantTime now, std::uint64_t number,
                       const std::function<FrameNumber(DestinationId)>& written) {
  if (std::exchange(surveyed_, now) > now + timing::kEvidenceAge) ++set_backs_;
  for (auto& [destination, runs] : runs_) {
    const Destination& spec = plant_->destinations[destination];
    for (auto run = runs.begin(); run != runs.end(); ++run) {
      pb::Blemish& told = run->blemish;
      if (ended_for(now, *run) < -timing::kFarAhead) run->left_at = now;
      const bool is_latest = run + 1 == runs.end();
      const bool open = is_latest && !run->left_at && ended_for(now, *run) <= 0ns;
      const PlantTime last = due_at(spec, FrameNumber{told.last_frame()});
      const bool cleared =
          told.cleared() || (is_latest ? !spec.removed && due_at(spec, written(destination)) - last >= kGap
                                       : run[1].blemish.first_frame() > told.last_frame() + 1);
      if (run->changed == 0 || open != told.open() || cleared != told.cleared()) run->changed = number;
      told.set_open(open);
      told.set_cleared(cleared);
    }
  }
  for (Edge& edge : edges_) {
    if (edge.report == 0) edge.report = number;
  }
}

void Blemishes::forget(PlantTime now, std::uint64_t held) {
  if (!kept_from_ || kept_from_ > now || untold_.is_full()) kept_from_ = now;
  // Replicas that have gone quiet may have died before they wrote it.
  const bool are_answering = std::exchange(held_, held) < held;
  const auto is_stored = [&](bool is_held, std::optional<PlantTime>& since) {
    since = is_held ? std::optional(since.value_or(now)) : std::nullopt;
    if (!since || !are_answering || abs(now - *since) <= timing::kBlemishesKept) return false;
    kept_from_ = std::max(kept_from_, since);
    return true;
  };
  for (auto& [destination, runs] : runs_) {
    const std::size_t share = kMostRepeated / runs_.size() + 1;
    std::size_t dropped = 0;  // only the earliest, since each run's end is judged by the next
    for (std::size_t at = 0; at < runs.size(); ++at) {
      MarkedSpan& run = runs[at];
      const bool is_told = is_stored(run.changed <= held, run.held_since);
      const bool is_over = at + 1 < runs.size() || run.blemish.cleared() || run.left_at;
      const bool may_go = at == dropped && is_over && ended_for(now, run) > timing::kBlemishesKept;
      if (!may_go || (!is_told && runs.size() - at <= share)) continue;
      if (!is_told) untold_.add(run.blemish);
      ++dropped;
    }
    runs.erase(runs.begin(), runs.begin() + static_cast<std::ptrdiff_t>(dropped));
  }
  std::erase_if(runs_, [](const auto& each) { return each.second.empty(); });
  std::erase_if(edges_, [&](Edge& edge) { return is_stored(edge.report <= held, edge.held_since); });
  if (is_stored(untold_.are_held_by_most(plant_->replicas), untold_held_since_)) untold_ = {};
}

void Blemishes::report(ProcessId replica, std::uint64_t since, pb::Report& report) {
  if (!untold_.report(replica, since, report)) report.clear_told_through();
  report.set_set_backs(set_backs_);
  report.set_kept_from(epoch_ns(kept_from_.value_or(PlantTime{})));
  for (const Edge& edge : edges_) {
    if (edge.report > since)
      *(edge.frame.stopped() != 0 ? report.add_stops() : report.add_starts()) = edge.frame;
  }
  for (const auto& [destination, runs] : runs_) {
    for (const MarkedSpan& run : runs) {
      if (run.changed > since) *report.add_blemishes() = run.blemish;
    }
  }
}

}  // namespace fabric
