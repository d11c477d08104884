// Holds a destination to its fallbacks: it takes one only when it must, does so in time, and does not flap.
// How long it may stay on one is a matter of excuses.
#include <fmt/format.h>

#include <bit>

#include "control/switching.h"
#include "lab/judge/excuses.h"
#include "lab/judge/fallbacks.h"
#include "plant/fallbacks.h"

namespace fabric::lab {
namespace {

class FallbackCheck {
 public:
  FallbackCheck(Hearing& hearing, DestinationId id)
      : hearing_(hearing), id_(id), destination_(hearing.plant.destinations[id]), tape_(hearing.tapes[id]) {}

  void run() {
    const FrameSpan* before = nullptr;
    for (const FrameSpan& run : tape_.runs()) {
      // It may have started again before the first frame that it left out was due.
      const Window unwritten{run.due - tape_.grid().period() - kWriteAhead, run.last_due};
      const bool was_down = run.flaw == Flaw::skipped &&
                            hearing_.faults.any(unwritten, FaultNote::Kind::down, destination_.node);
      if (run.flaw == Flaw::skipped && !was_down) continue;
      if (!run.route_known) {  // it has restarted, or the judge was not looking
        before = nullptr;
        judged_from_.reset();
        lost_.fill(~0ULL);
        continue;
      }
      if (before != nullptr && run.fallback > before->fallback) check_fall(*before, run);
      if (before != nullptr && run.fallback < before->fallback) check_return(*before, run);
      if (before == nullptr || run.fallback != before->fallback || run.route != before->route) in_a_row_ = 0;
      if (run.fallback_marks != 0) check_marks(run);
      add(run);
      before = &run;
    }
  }

 private:
  void accuse(std::string_view promise, const std::string& kind, const FrameSpan& run,
              std::string_view what) {
    hearing_.accuse(promise, kind, destination_.name, run.due,
                    fmt::format("on frame {}, it {}", run.frame, what));
  }

  std::span<const FlowId> flows_of(const FrameSpan& run, std::size_t rank) const {
    return rank == 0 ? tape_.route(run) : destination_.fallbacks[rank - 1];
  }

  std::string name_of_rank(std::size_t rank) const {
    return rank == 0 ? "its route"
                     : std::string(fallback_name(hearing_.plant, destination_.fallbacks[rank - 1]));
  }

  // Whether what was on air lost a level that counts.
  bool is_lost(const FrameSpan& run) const {
    const std::uint32_t marked = run.fallback != 0 ? run.fallback_marks : run.marked_levels;
    return run.mark != Mark::shed &&
           (marked & ~run.clock_levels & watched_levels(destination_, flows_of(run, run.fallback))) != 0;
  }

  // The output says nothing of a source that is not on it, so that may have lost any frame.
  void add(const FrameSpan& run) {
    const bool lost = is_lost(run);
    constexpr Nanos kTimeToStart = 1s;  // beyond the link offset, unless it plays sooner
    const TrueTime started = run.due + std::max(run.offset, destination_.link_offset) + kTimeToStart +
                             (destination_.fallback_rule.after + 1) * tape_.grid().period();
    judged_from_ = std::min(judged_from_.value_or(started), lost ? started : run.due);
    accused_ = accused_ && lost;
    for (std::int64_t frame = run.frame; frame < run.end; ++frame) {
      for (std::size_t rank = 0; rank < lost_.size(); ++rank)
        lost_[rank] = lost_[rank] << 1U | (lost || rank != run.fallback ? 1U : 0U);
      in_a_row_ = lost ? in_a_row_ + 1 : 0;
      if (!accused_ && in_a_row_ > destination_.fallback_rule.after && tape_.due(frame) >= *judged_from_)
        accused_ = is_left_black(run, frame);
    }
  }

  // As a run that plays that fallback, with these levels marked.
  FrameSpan as_played(FrameSpan run, std::uint32_t marked) const {
    run.flaw = Flaw::marked;
    run.marked_levels = marked;
    run.fallback = 0;
    return run;
  }

  bool is_left_black(const FrameSpan& run, std::int64_t frame) {
    constexpr Nanos kLasting = 2s;  // where timing is not promised
    if (tape_.due(frame) < hearing_.measured.from ||
        (!hearing_.options.strict && in_a_row_ * tape_.grid().period() < kLasting))
      return false;
    for (std::size_t rank = 1; rank <= destination_.fallbacks.size(); ++rank) {
      const std::span<const FlowId> flows = flows_of(run, rank);
      FrameSpan lacking = as_played(run, watched_levels(destination_, flows));
      lacking.clock_levels = 0;
      if (rank == run.fallback ||
          (lacking.marked_levels != 0 &&
           Excuses(hearing_, destination_, tape_, lacking, flows).cover(tape_.due(frame))))
        continue;
      accuse(
          "P3", "no_fallback", run,
          fmt::format("began to lose {} frames, though {} could have played", in_a_row_, name_of_rank(rank)));
      return true;
    }
    return false;
  }

  void check_fall(const FrameSpan& before, const FrameSpan& run) {
    const std::uint64_t lost = lost_[before.fallback];
    const int after = destination_.fallback_rule.after;
    if (!is_lost(before) || (std::countr_one(lost) < after && std::popcount(lost) < 2 * after + 2))
      accuse("P2", "needless_fallback", run,
             fmt::format("took {}, though {} had not failed", name_of_rank(run.fallback),
                         name_of_rank(before.fallback)));
    fell_ = run.due;
  }

  bool may_be_taken(const FrameSpan& before, const FrameSpan& run) const {
    return run.route != before.route ||
           std::ranges::any_of(hearing_.ledger.takes_for(id_), [&](const Take* take) {
             const auto is_then = [&](std::int64_t frame) {
               return frame >= before.end && frame <= run.frame;
             };
             return take->state == Take::State::unknown ? take->salvo->due < run.due
                                                        : std::ranges::any_of(take->named, is_then);
           });
  }

  // The wait counts from the end of the last loss that the judge knows of.
  void check_return(const FrameSpan& before, const FrameSpan& run) {
    if (is_lost(before) || (run.fallback == 0 && may_be_taken(before, run))) return;
    const std::span<const FlowId> flows = flows_of(run, run.fallback);
    const std::uint32_t watched = watched_levels(destination_, flows);
    const Nanos period = tape_.grid().period();
    TrueTime well_from = run.fallback + 1 == before.fallback ? fell_ : TrueTime{};
    for (const FaultNote& fault : hearing_.faults.all()) {
      if (fault.kind != FaultNote::Kind::essence || fault.until > run.due - destination_.link_offset ||
          fault.until - fault.from < (destination_.fallback_rule.after + 2) * period)
        continue;
      for (std::size_t level = 0; level < flows.size(); ++level) {
        if ((watched >> level & 1U) != 0 && uses_flow(fault.flows, flows[level]))
          well_from = std::max(well_from, fault.until);
      }
    }
    if (run.due + 2 * period + hearing_.faults.clock_error({well_from, run.due}) <
        well_from + destination_.fallback_rule.wait)
      accuse("P2", "flapped", run,
             fmt::format("returned to {}, which had been well for {:.0f} ms at most",
                         name_of_rank(run.fallback), to_ms(run.due - well_from)));
  }

  // A fallback is promised as much as a route is.
  void check_marks(const FrameSpan& run) {
    const FrameSpan own = as_played(run, run.fallback_marks);
    const Excuses excuses(hearing_, destination_, tape_, own, flows_of(run, run.fallback));
    for (std::int64_t frame = run.frame; frame < run.end && hearing_.options.strict; ++frame) {
      if (tape_.due(frame) >= hearing_.measured.from && !excuses.cover(tape_.due(frame)))
        return accuse("P3", "muted", run,
                      fmt::format("marked {}, with no excuse", name_of_rank(run.fallback)));
    }
  }

  Hearing& hearing_;
  DestinationId id_;
  const Destination& destination_;
  const Tape& tape_;
  std::array<std::uint64_t, kMaxFallbacks + 1> lost_{};  // by rank: a bit a frame, the latest lowest
  std::int64_t in_a_row_ = 0;
  std::optional<TrueTime> judged_from_;  // of this run of its node
  bool accused_ = false;                 // for this outage
  TrueTime fell_;
};

}  // namespace

std::uint32_t watched_levels(const Destination& destination, std::span<const FlowId> flows) {
  std::uint32_t named = 0;
  std::uint32_t first = 0;
  for (std::size_t level = flows.size(); level-- > 0;) {
    if (flows[level] == kNoFlow) continue;
    first = 1U << level;
    named |= first & destination.fallback_rule.levels;
  }
  return named != 0 ? named : first;
}

Nanos longest_wait(const Destination& destination, const Tape& tape, const FrameSpan& run) {
  constexpr int kMostDoublings = 4;
  int returns = 0;
  std::uint8_t rank = 0;
  for (const FrameSpan& earlier : tape.runs()) {
    if (earlier.frame > run.frame) break;
    if (earlier.was_read()) returns += std::exchange(rank, earlier.fallback) > earlier.fallback ? 1 : 0;
  }
  return destination.fallback_rule.wait * (1 << std::min(returns, kMostDoublings));
}

void check_fallbacks(Hearing& hearing) {
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    if (!hearing.plant.destinations[id].fallbacks.empty()) FallbackCheck(hearing, id).run();
  }
}

}  // namespace fabric::lab
