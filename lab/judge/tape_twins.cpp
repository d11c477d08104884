// A receiver keeps the first copy of each packet, and a twin sends none of a level that it has marked. So a
// frame is as good as its better copy, unless either holds something that must never be sent. Two copies that
// each lack a level are not credited with the whole, since nothing has shown their levels to be aligned.
#include <algorithm>
#include <bit>
#include <limits>
#include <tuple>
#include <utility>

#include "lab/judge/tape.h"

namespace fabric::lab {
namespace {

constexpr std::int64_t kEnd = std::numeric_limits<std::int64_t>::max();

// Goes through one twin's frames in order.
class Cursor {
 public:
  explicit Cursor(const Tape& tape) : tape(tape), runs_(tape.runs()) {}

  void move_to(std::int64_t frame) {
    while (!runs_.empty() && runs_.front().end <= frame) runs_ = runs_.subspan(1);
    run = !runs_.empty() && runs_.front().frame <= frame ? &runs_.front() : nullptr;
    // By its flows, since the same route after a silence is no cut.
    if (run != nullptr && run->route_known && !std::ranges::equal(std::exchange(route_, route()), route()))
      since = run->frame;
  }

  std::int64_t next_change() const {
    return run != nullptr ? run->end : runs_.empty() ? kEnd : runs_.front().frame;
  }
  bool sends(std::size_t level) const { return run != nullptr && run->was_read() && run->plays(level); }
  std::span<const FlowId> route() const { return tape.route(*run); }

  // The least is the copy that counts.
  auto rank() const {
    using enum Flaw;
    constexpr Flaw kOrder[] = {corrupt, misaligned, slipped, repeated, mislabelled, none,
                               unseen,  late,       marked,  unread,   skipped};
    if (run == nullptr) return std::tuple(std::ssize(kOrder), false, 0, std::int64_t{0}, Nanos{0});
    return std::tuple(std::ranges::find(kOrder, run->flaw) - std::begin(kOrder), !run->route_known,
                      std::popcount(run->marked_levels), -since, run->seen - run->due);
  }

  const Tape& tape;
  const FrameSpan* run = nullptr;
  std::int64_t since = 0;  // its last cut

 private:
  std::span<const FrameSpan> runs_;
  std::span<const FlowId> route_;
};

bool differ(const Cursor& one, const Cursor& other, std::size_t levels) {
  for (std::size_t level = 0; level < levels; ++level) {
    if (one.sends(level) && other.sends(level) && one.route()[level] != other.route()[level]) return true;
  }
  return false;
}

}  // namespace

void Tape::append(const Tape& from, FrameSpan run, std::span<const FlowId> route, std::int64_t first,
                  std::int64_t end) {
  if (runs_.empty() || !std::ranges::equal(route, this->route(runs_.back())))
    flows_.insert(flows_.end(), route.begin(), route.end());
  run.route = flows_.size() - levels_;
  run.seen += from.due(first) - run.due;
  run.due = from.due(first);
  if (end != run.end) run.last_due = from.due(end - 1);
  run.frame = first;
  run.end = end;
  runs_.push_back(run);
}

void Tape::merge(const Tape& twin) {
  const Tape own = *this;
  runs_.clear();
  flows_.clear();
  repeats_.insert(repeats_.end(), twin.repeats_.begin(), twin.repeats_.end());
  stated_offsets_.insert(twin.stated_offsets_.begin(), twin.stated_offsets_.end());
  Cursor first(own);
  Cursor second(twin);
  for (std::int64_t frame = 0; frame != kEnd;) {
    first.move_to(frame);
    second.move_to(frame);
    const std::int64_t end = std::min(first.next_change(), second.next_change());
    const Cursor& best = second.rank() < first.rank() ? second : first;
    const Cursor& other = &best == &first ? second : first;
    if (best.run == nullptr) {
      if (end != kEnd && !runs_.empty()) pass_over(end, Flaw::skipped);
      frame = end;
      continue;
    }
    FrameSpan run = *best.run;
    std::span<const FlowId> route = best.route();
    if (other.run != nullptr && other.run->was_read()) {
      run.parts = run.parts || other.run->parts;
      run.skew = std::max(run.skew, other.run->skew);
    }
    if (differ(best, other, levels_)) {
      if (run.flaw == Flaw::none || run.flaw > Flaw::mixed) run.flaw = Flaw::mixed;
      if (other.since > best.since && other.run->route_known) route = other.route();
    }
    // Of a frame that was not sent at all, a receiver sees no source.
    const bool is_withheld = !run.was_read() || std::cmp_equal(std::popcount(run.marked_levels), levels_);
    if (is_withheld && other.run != nullptr && other.since > best.since) route = other.route();
    // Nor does it see an old one come back, where the twin that had cut has stopped.
    if (is_withheld && other.run == nullptr && other.since > best.since) run.route_known = false;
    run.route_known = run.route_known && std::ranges::count(route, kUnknownFlow) == 0;
    append(best.tape, run, route, frame, end);
    frame = end;
  }
}

}  // namespace fabric::lab
