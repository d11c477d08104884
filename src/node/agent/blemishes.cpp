#include "node/agent/blemishes.h"

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/source_name.h"
#include "control/timing.h"
#include "plant/fallbacks.h"

namespace fabric {
namespace {

// Marked frames of one route that are closer than this are one run.
constexpr Nanos kGap = 2 * timing::kReportPeriod;

// A twin's run lists its gaps, so it cannot have many. While it grows it is told this often, since the other
// twin may lose frames meanwhile.
constexpr std::size_t kMostGaps = 32;
constexpr Nanos kTwinsRunRepeat = 1s;

// Of the journal. It adds 50 kB to a report, or more on a node whose outputs could fill it at once.
constexpr std::size_t kRunsPerPage = 1'000;
constexpr std::size_t kPageRunsPerOutput = 4;

// Runs a second, of those that were held back. Every replica must parse and store each one.
constexpr double kReleasedWhenCalm = 500;
constexpr double kReleasedWhenFull = 100;
constexpr std::uint32_t kSettledFrames = 100;  // of one run
constexpr std::size_t kMostHeldBack = 512;     // of one output: 50 kB, and 20 s of frames that come by turns

Flows route_of(const OutputFrame& frame) {
  Flows route;
  for (const OutputLevel& each : frame.levels) route.push_back(with_channels(each.flow, each.channels));
  return route;
}

// The log leaves out losses that are of no source. But a frame may be of none only since its fallback is
// black, or since it is the one that disconnects.
Flows lost_route(const OutputFrame& frame, const Route* route) {
  Flows own = route_of(frame);
  return route == nullptr || std::ranges::any_of(own, is_flow) ? own : Flows(route->begin(), route->end());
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

bool Blemishes::has_no_time() const {
  return strain_ >= Strain::saturated && !SABOTAGED("losses-told-at-once");
}

void Blemishes::note(const OutputFrame& frame, const Route* route, Mark mark, std::uint8_t level) {
  add(frame.destination, lost_route(frame, frame.fallback != 0 ? route : nullptr), frame.frame, frame.frame,
      mark, level, fallback_of(frame));
}

// The route has lost these frames too, though the output has not.
void Blemishes::note_covered(const OutputFrame& frame, const Route& route, const Standin& standin) {
  add(frame.destination, Flows(route.begin(), route.end()), frame.frame, frame.frame, standin.cause,
      standin.level, fallback_of(frame), true);
}

std::string_view Blemishes::fallback_of(const OutputFrame& frame) const {
  if (frame.fallback == 0) return {};
  return fallback_name(*plant_, plant_->destinations[frame.destination].fallbacks[frame.fallback - 1]);
}

void Blemishes::note_skipped(const OutputFrame& next, const Route* route, FrameNumber first) {
  add(next.destination, lost_route(next, route), first, next.frame - 1, Mark::none, 0);
}

void Blemishes::note_clear(const OutputFrame& frame) {
  const auto found = records_.find(frame.destination);
  if (found == records_.end()) return;
  LostRun& run = found->second.run;
  if (run.frames == 0 || run.mark == Mark::none || run.last + 1 != frame.frame) return;
  if (const Flows route = route_of(frame); route[run.level] != run.route[run.level])
    run.next_source = source_names(*plant_, frame.destination, route)[run.level];
}

void Blemishes::note_start(const OutputFrame& frame) {
  journal_.add(one_frame(*plant_, frame.destination, route_of(frame), frame.frame), Age::fresh);
}

void Blemishes::take_edition(const Plant& plant) {
  for (auto& [destination, record] : records_) {
    name_source(destination, record.run);
    name_source(destination, record.tail);
    for (LostRun& run : record.held_back) name_source(destination, run);
  }
  plant_ = &plant;
}

void Blemishes::note_stop(DestinationId destination, const Flows& route, FrameNumber last, PlantTime now) {
  const Destination& spec = plant_->destinations[destination];
  // A node that wakes from a stall may meet the edition before it writes a frame.
  if (due_at(spec, last) < now - timing::frame_age(spec.rate))
    add(destination, route, last + 1, first_due(spec, now) - 1, Mark::none, 0);
  if (auto found = records_.extract(destination); !found.empty()) {
    Record& record = found.mapped();
    end_run(destination, record, record.run.last < last);
    release(destination, record);
  }
  pb::Blemish stop = one_frame(*plant_, destination, route, last);
  stop.set_stopped(epoch_ns(now));
  set_removed(spec, stop);
  journal_.note_removed(destination, stop.removed());
  journal_.add(stop, Age::fresh);
}

// A run is of the first level that is marked, so the loss of an earlier one begins another.
void Blemishes::add(DestinationId destination, const Flows& route, FrameNumber first, FrameNumber last,
                    Mark mark, std::uint8_t level, std::string_view fallback, bool covered) {
  const Destination& spec = plant_->destinations[destination];
  Record& record = records_[destination];
  LostRun& run = record.run;
  const auto extend = [&](LostRun& grown) {
    if (grown.frames == 0)
      grown = {.first = first,
               .first_offset = spec.times().offset_of(first),
               .mark = mark,
               .level = level,
               .route = route,
               .fallback = std::string(fallback),
               .covered = covered};
    else if (spec.twin && first > grown.last + 1)
      grown.gaps.insert(grown.gaps.end(), {static_cast<std::uint32_t>(grown.last + 1 - grown.first),
                                           static_cast<std::uint32_t>(first - grown.first)});
    grown.last = last;
    grown.next_source.reset();
    grown.end_offset = spec.times().offset_of(last + 1);
    grown.frames += last - first + 1;
  };
  // To shed an output is a decision, which the log must show though frames were being lost already.
  const bool is_alike = (run.mark == Mark::none) == (mark == Mark::none) &&
                        (run.mark == Mark::shed) == (mark == Mark::shed) && level >= run.level &&
                        run.route == route && run.fallback == fallback && run.covered == covered;
  const bool goes_on =
      run.frames > 0 && is_alike &&
      (first == run.last + 1 || (!covered && run.gaps.size() < 2 * kMostGaps &&
                                 abs(due_at(spec, first - 1) - due_at(spec, run.last)) < kGap));
  if (!goes_on) end_run(destination, record, first > run.last + 1);
  // A summary that speaks of the sound must not stand for a loss of the picture.
  if (!record.held_back.empty() && level < record.held_back.front().level) release(destination, record);
  if (record.tail.frames == 0) {
    record.own_last = run.last;
    record.own_end_offset = run.end_offset;
  }
  extend(run);
  if (level == run.level) {
    record.tail.frames = 0;
    return;
  }
  extend(record.tail);
  // Not as soon as its level plays again, or losses that fall on one level and another by turns would be a
  // run each.
  if (due_at(spec, last) - due_at(spec, record.own_last) < kGap) return;
  LostRun tail = record.tail;
  run.last = record.own_last;
  run.end_offset = record.own_end_offset;
  run.frames -= tail.frames;
  std::erase_if(run.gaps, [&](std::uint32_t edge) { return edge > run.last - run.first; });
  end_run(destination, record, tail.first > run.last + 1);
  run = std::move(tail);
}

void Blemishes::end_run(DestinationId destination, Record& record, bool cleared) {
  if (record.run.frames == 0) return;
  record.run.cleared = cleared;
  record.run.ended = plant_->destinations[destination].twin.has_value();
  if (record.held_back.empty()) record.changed = 0;
  if (has_no_time() || !record.held_back.empty()) {
    record.held_back.push_back(record.run);
  } else {
    journal_.add(encoded(destination, record.run), Age::fresh);
  }
  record.run.frames = record.tail.frames = 0;
  if (record.held_back.size() >= kMostHeldBack) release(destination, record);
}

// All of one output's at once, so that the log does not say that it is clear while it was losing more.
void Blemishes::release(DestinationId destination, Record& record) {
  may_release_ -= static_cast<double>(record.held_back.size());
  for (LostRun& run : std::exchange(record.held_back, {}))
    journal_.add(encoded(destination, std::move(run)), Age::held_back);
  record.changed = 0;
}

void Blemishes::name_source(DestinationId destination, LostRun& run) const {
  // The log names no other level.
  if (run.frames > 0 && run.mark != Mark::none && run.source.empty())
    run.source = source_names(*plant_, destination, run.route)[run.level];
}

pb::Blemish Blemishes::encoded(DestinationId destination, LostRun run) const {
  name_source(destination, run);
  pb::Blemish out;
  out.set_destination(destination);
  out.set_first_frame(run.first.value);
  out.set_last_frame(run.last.value);
  out.set_first_offset(run.first_offset.count());
  out.set_end_offset(run.end_offset.count());
  out.set_frames(run.frames);
  out.set_mark(static_cast<std::uint32_t>(run.mark));
  out.set_marked_level(run.level);
  out.set_cleared(run.cleared);
  append_flows(*out.mutable_active(), run.route);
  out.set_source(std::move(run.source));
  out.set_fallback(std::move(run.fallback));
  out.set_covered(run.covered);
  if (run.next_source) out.set_next_source(*std::move(run.next_source));
  out.mutable_gaps()->Add(run.gaps.begin(), run.gaps.end());
  out.set_ended(run.ended);
  return out;
}

Blemishes::LostRun Blemishes::decoded(const pb::Blemish& run) {
  return {.first = {run.first_frame()},
          .last = {run.last_frame()},
          .first_offset = Nanos{run.first_offset()},
          .end_offset = Nanos{run.end_offset()},
          .frames = run.frames(),
          .mark = decode_enum(run.mark(), kLastMark),
          .level = static_cast<std::uint8_t>(run.marked_level()),
          .route = decode_flows(run.active()),
          .source = run.source(),
          .fallback = run.fallback(),
          .covered = run.covered(),
          .next_source = run.has_next_source() ? std::optional(run.next_source()) : std::nullopt,
          .gaps = {run.gaps().begin(), run.gaps().end()},
          .ended = run.ended()};
}

void Blemishes::survey(PlantTime now, std::uint64_t number,
                       const std::function<FrameNumber(DestinationId)>& written) {
  const std::chrono::duration<double> elapsed = std::clamp<Nanos>(now - surveyed_, 0s, timing::kReportPeriod);
  if (std::exchange(surveyed_, now) > now + timing::kEvidenceAge) ++set_backs_;
  const double pace = strain_ >= Strain::full ? kReleasedWhenFull : kReleasedWhenCalm;
  may_release_ = std::min(may_release_, 0.0) + pace * elapsed.count();
  most_records_ = std::max(most_records_, records_.size());
  for (auto& [destination, record] : records_) {
    // A host may stay saturated for good, so an output that has settled does not wait for that to end.
    const bool has_settled = record.run.frames == 0 || record.run.frames >= kSettledFrames;
    if (!record.held_back.empty() && may_release_ > 0 && (has_settled || !has_no_time()))
      release(destination, record);
    if (record.run.frames > 0) survey(now, destination, written(destination), record);
    if (record.changed == 0) record.changed = number;
  }
  std::erase_if(records_, [](const auto& each) {
    return each.second.run.frames == 0 && each.second.held_back.empty();
  });
  surveys_ = number;
}

// Only frames can show that a run is over. The time cannot, since it passes in a stall too.
void Blemishes::survey(PlantTime now, DestinationId destination, FrameNumber written, Record& record) {
  const Destination& spec = plant_->destinations[destination];
  const PlantTime last = due_at(spec, record.run.last);
  const Nanos ended_for = now - due_at(spec, record.run.last + 2);
  const bool cleared = due_at(spec, written) - last >= kGap;
  if (cleared || ended_for < -timing::kFarAhead)
    return end_run(destination, record, cleared);  // or the time went back
  if (!record.held_back.empty()) return;
  const bool open = ended_for <= 0ns || has_no_time();
  const std::int64_t minute = last.time_since_epoch() / (spec.twin ? kTwinsRunRepeat : timing::kRunReminder);
  // One that is told as closed may have grown by fits since.
  if (open != record.open || minute != record.minute || (!open && record.run.last != record.told_last))
    record.changed = 0;
  record.open = open;
  record.minute = minute;
  record.told_last = record.run.last;
}

void Blemishes::forget(PlantTime now) {
  if (!kept_from_ || kept_from_ > now || journal_.is_full()) kept_from_ = now;
  kept_from_ = std::max(kept_from_, journal_.forget(now, plant_->replicas));
}

// Those that have changed after that report.
void Blemishes::list_open(std::uint64_t since, google::protobuf::RepeatedPtrField<pb::Blemish>& out) const {
  for (const auto& [destination, record] : records_) {
    if (record.changed <= since) continue;
    const bool is_summary = !record.held_back.empty();
    pb::Blemish& told = *out.Add() = encoded(destination, is_summary ? record.held_back.front() : record.run);
    told.set_open(is_summary || record.open);
    told.set_cleared(false);
    told.set_ended(false);
  }
}

void Blemishes::report(ProcessId replica, std::uint64_t since, pb::Report& report, bool is_last) {
  report.set_set_backs(set_backs_);
  report.set_kept_from(epoch_ns(kept_from_.value_or(PlantTime{})));
  const std::size_t page =
      is_last ? journal_.size() : std::max(kRunsPerPage, kPageRunsPerOutput * most_records_);
  const auto caught_up = journal_.report(replica, since, page, report);
  caught_up ? list_open(*caught_up, *report.mutable_blemishes()) : report.clear_told_through();
}

bool Blemishes::write_news(pb::JournalEntry& entry) {
  if (written_ < surveys_) list_open(std::exchange(written_, surveys_), *entry.mutable_open());
  return journal_.write_news(entry) || !entry.open().empty();
}

}  // namespace fabric
