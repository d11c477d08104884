#include "lab/judge/tape.h"

#include <algorithm>
#include <utility>

namespace fabric::lab {
namespace {

constexpr std::size_t kMostRepeats = 16;

// Plant time drifts from true time, so no run is long enough for its due times to become inexact.
constexpr std::int64_t kLongestRun = 500;

}  // namespace

std::string_view name_of(Flaw flaw) {
  constexpr std::string_view kNames[] = {"clean",    "corrupt",       "misaligned", "slipped",
                                         "repeated", "mislabelled",   "marked",     "twins_differ",
                                         "late",     "judge_stalled", "skipped",    "judge_unread"};
  return kNames[static_cast<std::size_t>(flaw)];
}

// With no default, so that a new mark does not compile until it has a name.
std::string cause_of(Flaw flaw, Mark mark) {
  if (flaw != Flaw::marked) return std::string(name_of(flaw));
  switch (mark) {
    case Mark::none:
    case Mark::unrouted:
      break;
    case Mark::no_routes_yet:
      return "marked_no_routes_yet";
    case Mark::missing:
      return "marked_missing";
    case Mark::incomplete:
      return "marked_incomplete";
    case Mark::clock_unconfirmed:
      return "marked_clock_unconfirmed";
    case Mark::clock_bound:
      return "marked_clock_bound";
    case Mark::out_of_step:
      return "marked_out_of_step";
    case Mark::other_stream:
      return "marked_other_stream";
    case Mark::oversized:
      return "marked_oversized";
    case Mark::no_such_channels:
      return "marked_no_such_channels";
    case Mark::shed:
      return "marked_shed";
  }
  return "marked_" + std::to_string(static_cast<int>(mark));
}

void Tape::add(const Finding& finding, std::span<const FlowId> route, Flaw gap) {
  if (!runs_.empty() && finding.frame < runs_.back().end) {
    if (repeats_.size() < kMostRepeats) repeats_.push_back(finding);
    return;
  }
  if (!runs_.empty()) pass_over(finding.frame, gap);
  if (finding.fallback == 0) return append(finding, route);

  // Every take shows on its frame, so the route is that of the last frame, if the judge saw that.
  std::vector<FlowId> lost(levels_, kUnknownFlow);
  if (!runs_.empty() && runs_.back().flaw != Flaw::unread)
    std::ranges::copy(this->route(runs_.back()), lost.begin());
  Finding hidden = finding;
  hidden.fallback_marks = std::exchange(hidden.marked_levels, 0);
  for (std::size_t level = 0; level < levels_; ++level)
    hidden.marked_levels |= (lost[level] != kNoFlow ? 1U : 0U) << level;
  if (hidden.flaw == Flaw::none || hidden.flaw > Flaw::marked) hidden.flaw = Flaw::marked;
  append(hidden, lost);
}

void Tape::append(const Finding& finding, std::span<const FlowId> route) {
  if (std::exchange(last_offset_, finding.offset) != finding.offset)
    stated_offsets_[finding.frame] = finding.offset;

  const Nanos latest = finding.seen.time_since_epoch() - grid_.start(finding.frame + 1) - finding.offset;
  const bool known = std::ranges::find(route, kUnknownFlow) == route.end();
  // With a test of its own, or this is a call to memcmp that waits for the stores just made.
  const bool same_route = !runs_.empty() && std::ranges::equal(route, this->route(runs_.back()),
                                                               [](FlowId a, FlowId b) { return a == b; });
  if (same_route) {
    FrameSpan& last = runs_.back();
    if (last.flaw == finding.flaw && last.mark == finding.mark && last.parts == finding.parts &&
        last.marked_levels == finding.marked_levels && last.clock_levels == finding.clock_levels &&
        last.fallback == finding.fallback && last.fallback_marks == finding.fallback_marks &&
        last.end - last.frame < kLongestRun) {
      ++last.end;
      last.last_due = finding.due;
      last.latest = std::max(last.latest, latest);
      last.skew = std::max(last.skew, finding.skew);
      return;
    }
  } else {
    flows_.insert(flows_.end(), route.begin(), route.end());
  }
  runs_.push_back({finding, finding.frame + 1, finding.due, latest,
                   static_cast<std::uint32_t>(flows_.size() - levels_), known});
}

void Tape::pass_over(std::int64_t end, Flaw flaw) {
  const FrameSpan& last = runs_.back();
  if (end <= last.end) return;
  const TrueTime first_due = due(last.end);
  runs_.push_back({{.frame = last.end, .flaw = flaw, .due = first_due, .seen = first_due},
                   end,
                   due(end - 1),
                   0ns,
                   last.route,
                   false});
}

std::size_t Tape::begin_run_at(std::int64_t frame) {
  const std::size_t at = runs_.size() - from(frame).size();
  if (at == runs_.size() || runs_[at].frame >= frame) return at;
  FrameSpan rest = runs_[at];
  rest.frame = frame;
  rest.due = due(frame);
  rest.seen += rest.due - runs_[at].due;
  runs_[at].last_due = due(frame - 1);
  runs_[at].end = frame;
  runs_.insert(runs_.begin() + static_cast<std::ptrdiff_t>(at) + 1, rest);
  return at + 1;
}

void Tape::blame(std::int64_t from, std::int64_t end, Flaw flaw) {
  const std::size_t first = begin_run_at(from);
  for (std::size_t at = begin_run_at(end); at-- > first;) {
    if (runs_[at].flaw == Flaw::none || runs_[at].flaw > flaw) runs_[at].flaw = flaw;
  }
}

void Tape::close(TrueTime time) {
  if (!runs_.empty()) pass_over(first_due_at(time), Flaw::skipped);
}

std::span<const FrameSpan> Tape::from(std::int64_t frame) const {
  return {std::ranges::upper_bound(runs_, frame, {}, &FrameSpan::end), runs_.end()};
}

std::span<const FrameSpan> Tape::from(TrueTime due) const {
  return {std::ranges::lower_bound(runs_, due, {}, &FrameSpan::last_due), runs_.end()};
}

const FrameSpan* Tape::known_from(std::int64_t frame) const {
  const auto later = from(frame);
  const auto found = std::ranges::find_if(later, &FrameSpan::route_known);
  return found == later.end() ? nullptr : &*found;
}

bool Tape::cuts_on(std::int64_t frame) const {
  const auto runs = from(frame - 1);
  return runs.size() >= 2 && runs[1].frame == frame && runs[0].route_known && runs[1].route_known &&
         !std::ranges::equal(route(runs[0]), route(runs[1]));
}

TrueTime Tape::due(std::int64_t frame) const {
  const auto later = from(frame);
  if (later.empty()) return runs_.back().last_due + (grid_.due(frame) - grid_.due(runs_.back().end - 1));
  return later.front().due + (grid_.due(frame) - grid_.due(later.front().frame));
}

std::int64_t Tape::first_due_at(TrueTime time) const {
  const auto later = from(time);
  const FrameSpan& near = later.empty() ? runs_.back() : later.front();
  return grid_.first_due_at(grid_.due(near.end - 1) + (time - near.last_due));
}

}  // namespace fabric::lab
