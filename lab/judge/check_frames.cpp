// Counts the frames, and finds those that break a promise by themselves.
#include <fmt/format.h>

#include <algorithm>

#include "lab/judge/excuses.h"
#include "lab/judge/fallbacks.h"
#include "lab/judge/inspector.h"
#include "lab/judge/stays.h"

namespace fabric::lab {
namespace {

// Even where timing is not promised, a mute this long is the product's doing.
constexpr Nanos kLastingMute = 2s;

constexpr Nanos kAftermath = 3s;  // a frame lost this soon after a fault is put down to it

// An added destination has used up its time to join once it has played a clean frame.
Window time_on_duty(const Hearing& hearing, DestinationId id) {
  Window stay = stay_of(hearing, hearing.options.destination_stays, id);
  const Tape& tape = hearing.tapes[id];
  const auto first_clean = std::ranges::find_if(tape.runs(), [&](const FrameSpan& run) {
    return run.flaw == Flaw::none &&
           std::ranges::count(tape.route(run), kNoFlow) < std::ssize(tape.route(run));
  });
  if (first_clean != tape.runs().end()) stay.from = std::min(stay.from, first_clean->due);
  return stay;
}

class FrameCheck {
 public:
  FrameCheck(Hearing& hearing, DestinationId id)
      : hearing_(hearing),
        verdict_(hearing.verdict),
        wrong_frames_(hearing.wrong_frames[id]),
        destination_(hearing.plant.destinations[id]),
        tape_(hearing.tapes[id]),
        kept_(hearing.ledger.kept_offsets[id]),
        stay_(time_on_duty(hearing, id)) {}

  void run() {
    if (measured_.from <= measured_.until) tape_.runs().empty() ? never_played() : count();
    for (const FrameSpan& run : tape_.from(hearing_.measured.from)) check(run);
    for (const Finding& repeat : tape_.repeats()) {
      accuse("P2", "repeated", repeat.seen,
             fmt::format("frame {} was output again, or out of order", repeat.frame));
    }
  }

 private:
  void accuse(std::string_view promise, const std::string& kind, TrueTime when, std::string what) {
    hearing_.accuse(promise, kind, destination_.name, when, std::move(what));
  }

  void never_played() {
    const auto frames = (hearing_.measured.until - hearing_.measured.from) / tape_.grid().period();
    verdict_.unclean["skipped"] += frames;
    add_totals(frames, 0, 0, 0);
    if (hearing_.faults.any({hearing_.measured.from, hearing_.finished}, FaultNote::Kind::down,
                            destination_.node))
      return;
    accuse("P3", "muted", hearing_.measured.from, "it never output a frame");
  }

  bool is_idle(const FrameSpan& run) const {
    return std::ranges::count(tape_.route(run), kNoFlow) == std::ssize(destination_.levels);
  }

  // The start of one clock's audio is timed from its picture, so only the end tells of the audio's own
  // timing.
  Flaw flaw_of(const FrameSpan& run) const {
    const bool parted = run.parts && (run.flaw == Flaw::none || run.flaw > Flaw::misaligned) &&
                        !Excuses(hearing_, destination_, tape_, run).source_clock_may_turn();
    return parted ? Flaw::misaligned : run.flaw;
  }

  static std::string cause(Flaw flaw, const FrameSpan& run) {
    return flaw == Flaw::marked && run.fallback != 0 && run.fallback_marks == 0 ? "fallback"
                                                                                : cause_of(flaw, run.mark);
  }

  TrueTime due_of(const FrameSpan& run, std::int64_t frame) const {
    return run.due + (tape_.grid().due(frame) - tape_.grid().due(run.frame));
  }

  Window on_its_way(TrueTime due) const {
    return {due - destination_.link_offset - tape_.grid().period(), due + kLateAfter};
  }

  // Of these frames of the run, those that the host may have spoiled.
  std::int64_t count_spoiled(const FrameSpan& run, std::int64_t first, std::int64_t end) const {
    if (run.flaw == Flaw::unseen || run.flaw == Flaw::unread) return end - first;
    if (run.flaw < Flaw::marked) return 0;
    std::int64_t spoiled = 0;
    for (std::int64_t frame = first; frame < end; ++frame)
      spoiled += hearing_.faults.host_spoiled(on_its_way(due_of(run, frame))) ? 1 : 0;
    return spoiled;
  }

  void count() {
    first_ = tape_.first_due_at(measured_.from);
    end_ = tape_.first_due_at(measured_.until);
    std::int64_t total = end_ - first_;
    std::int64_t clean = 0;
    std::int64_t spoiled = 0;
    std::int64_t from_slow_nodes = 0;
    std::int64_t absent = total;
    for (const FrameSpan& run : tape_.from(first_)) {
      const std::int64_t from = std::max(first_, run.frame);
      const std::int64_t frames = std::min(end_, run.end) - from;
      if (frames <= 0) break;
      absent -= frames;
      if (is_idle(run)) {
        total -= frames;
        continue;
      }
      const Flaw flaw = flaw_of(run);
      const std::int64_t by_host = flaw == run.flaw ? count_spoiled(run, from, from + frames) : 0;
      spoiled += by_host;
      if (flaw != Flaw::none) verdict_.unclean[cause(flaw, run)] += frames;
      if (flaw == Flaw::none) clean += frames;
      if (flaw != Flaw::none && !hearing_.is_away_from_slow_nodes(destination_, tape_.route(run)))
        from_slow_nodes += frames;
      if (flaw == Flaw::misaligned) verdict_.misaligned += frames;
      if ((run.fallback != 0 ? run.fallback_marks : run.marked_levels) != 0) {
        verdict_.marked += frames;
        verdict_.spared.marked += frames - by_host;
      }
      verdict_.worst_skew = std::max(verdict_.worst_skew, run.skew);
    }
    if (absent > 0) verdict_.unclean["skipped"] += absent;
    if (wrong_frames_ > 0) verdict_.unclean["wrong_source"] += wrong_frames_;
    add_totals(total, std::max<std::int64_t>(0, clean - wrong_frames_), spoiled, from_slow_nodes);
  }

  void add_totals(std::int64_t total, std::int64_t clean, std::int64_t spoiled,
                  std::int64_t from_slow_nodes) {
    const auto share = [&](std::int64_t frames) {
      return total > 0 ? static_cast<double>(frames) / static_cast<double>(total) : 1;
    };
    verdict_.frames += total;
    verdict_.clean += clean;
    if (clean < total)
      verdict_.by_node[hearing_.plant.processes[destination_.node].name].frames += total - clean;
    if (hearing_.is_away_from_slow_nodes(destination_, {}))
      verdict_.away.frames += total - clean - from_slow_nodes;
    Spared& spared = verdict_.spared;
    spared.clean += clean + spoiled;
    spared.worst_destination_clean = std::min(spared.worst_destination_clean, share(clean + spoiled));
    if (share(clean) >= verdict_.worst_destination_clean) return;
    verdict_.worst_destination_clean = share(clean);
    verdict_.worst_destination = destination_.name;
  }

  std::string frames_of(const FrameSpan& run) const {
    return fmt::format("{} frames from {}, showing {}", run.end - run.frame, run.frame,
                       hearing_.describe(tape_.route(run)[0]));
  }

  void check(const FrameSpan& run) {
    if (run.flaw != Flaw::marked && run.flaw != Flaw::skipped && run.flaw != Flaw::unread) muted_ = 0ns;
    switch (flaw_of(run)) {
      case Flaw::corrupt:
        return accuse("P2", "corrupt", run.due, frames_of(run) + ", hold bytes that no one source sent");
      case Flaw::misaligned:
        return accuse(
            "P3", "misaligned", run.due,
            run.flaw == Flaw::misaligned
                ? fmt::format("{}, are up to {:.1f} us apart", frames_of(run), to_ms(run.skew) * 1e3)
                : frames_of(run) + ", end over a sample apart on one steady clock");
      case Flaw::slipped:
        return accuse("P2", "slipped", run.due,
                      frames_of(run) + ", hold the samples or picture of another time");
      case Flaw::mislabelled:
        return accuse("P2", "mislabelled", run.due, frames_of(run) + ", name another source or due time");
      case Flaw::marked:
        if (is_foreign_mark(run.mark))
          return accuse("P3", "muted_as_foreign", run.due,
                        frames_of(run) + ", were " + cause_of(run.flaw, run.mark));
        check_clock_mark(run);
        [[fallthrough]];
      case Flaw::mixed:
      case Flaw::late:
      case Flaw::skipped:
        return check_excuses(run);
      default:
        return;
    }
  }

  void check_clock_mark(const FrameSpan& run) {
    if (!is_clock_mark(run.mark)) return;
    const auto flows = run.fallback == 0 ? tape_.route(run) : destination_.fallbacks[run.fallback - 1];
    const std::uint32_t marked = run.fallback == 0 ? run.marked_levels : run.fallback_marks;
    const Excuses excuses(hearing_, destination_, tape_, run, flows);
    if (on_one_clock(hearing_.plant, flows) && !excuses.parted_by_jump()) {
      accuse("P3", "muted_one_clock", run.due,
             frames_of(run) + ", were marked for their clock, and have only one");
    } else if (destination_.levels[0].format.essence == Essence::video && (marked & 1U) != 0) {
      accuse("P3", "muted_picture", run.due,
             frames_of(run) + ", lost the picture where muting the audio would do");
    }
  }

  bool lacks_cpus(TrueTime due) const {
    const Window lately{due - kAftermath, due};
    const auto starved = hearing_.faults.starvation.find(destination_.node);
    const auto is_then = [&](Window time) { return time.from <= lately.until && time.until >= lately.from; };
    return meets(hearing_.faults.full_cpus, lately) ||
           (starved != hearing_.faults.starvation.end() && std::ranges::any_of(starved->second, is_then));
  }

  void check_excuses(const FrameSpan& run) {
    const Excuses excuses(hearing_, destination_, tape_, run);
    std::int64_t frames = 0;
    std::int64_t counted = 0;  // of those, in the measured time
    std::int64_t faulted = 0;  // during a fault
    std::int64_t stalled = 0;  // and of those, while the host stalled
    std::int64_t shed = 0;     // while its node was short of CPU time. They are lost all the same
    TrueTime first;
    for (std::int64_t frame = run.frame; frame < run.end; ++frame) {
      const TrueTime due = due_of(run, frame);
      if (due < measured_.from || due >= stay_.until || excuses.cover(due) || kept_.overtakes(run, frame))
        continue;
      if (frames++ == 0) first = due;
      shed += run.mark == Mark::shed && lacks_cpus(due) ? 1 : 0;
      if (frame >= first_ && frame < end_ && !is_idle(run)) {  // as for the total
        ++counted;
        verdict_.spared.unexcused += 1 - count_spoiled(run, frame, frame + 1);
      }
      if (!hearing_.options.hitless || !hearing_.faults.any({due - kAftermath, due})) continue;
      ++faulted;
      stalled += hearing_.faults.host_stalled(on_its_way(due)) ? 1 : 0;
    }
    verdict_.unproven_frames += stalled;
    verdict_.unexcused += counted;
    if (run.flaw != Flaw::late) muted_ += (frames - shed) * tape_.grid().period();
    if (frames == 0) return;
    if (counted > 0) verdict_.unexcused_by_second[(first - hearing_.measured.from) / 1s] += counted;
    const Nanos lasting = kLastingMute + (run.fallback != 0 ? longest_wait(destination_, tape_, run) : 0ns);
    if (!hearing_.options.strict && muted_ < lasting && faulted == stalled) return;

    muted_ = 0ns;
    const std::string what = fmt::format("{} frames from {} were {}", frames, tape_.first_due_at(first - 1ms),
                                         cause(run.flaw, run));
    if (hearing_.faults.any({first - kAftermath, run.last_due})) {
      accuse("P6", "lost_frames", first, what + ", under faults that should have cost none");
    } else {
      accuse("P3", run.flaw == Flaw::late ? "late" : "muted", first, what + ", with no fault");
    }
  }

  Hearing& hearing_;
  Verdict& verdict_;
  std::int64_t wrong_frames_;
  const Destination& destination_;
  const Tape& tape_;
  const KeptOffsets& kept_;
  Window stay_;
  Window measured_{std::max(hearing_.measured.from, stay_.from),
                   std::min(hearing_.measured.until, stay_.until)};
  std::int64_t first_ = 0;  // the frames that are counted
  std::int64_t end_ = 0;
  Nanos muted_{0};
};

// Any such frame makes the run inconclusive. With most of them so, it has not even shown that the plant
// plays.
void check_coverage(Hearing& hearing) {
  Verdict& verdict = hearing.verdict;
  const auto count = [&](Flaw flaw) {
    const auto found = verdict.unclean.find(std::string(name_of(flaw)));
    return found == verdict.unclean.end() ? 0 : found->second;
  };
  verdict.unchecked_frames = count(Flaw::unread) + (hearing.options.hitless ? count(Flaw::unseen) : 0);
  const std::uint64_t doubtful = verdict.unchecked_frames + verdict.unproven_frames;
  const double share = static_cast<double>(doubtful) / static_cast<double>(std::max(verdict.frames, 1UL));
  if (share <= 0.5) return;
  hearing.accuse(
      "drill", "unchecked", "judge", hearing.measured.until,
      fmt::format("{:.1f}% of the frames went unchecked, or were lost while the host stalled", 100 * share));
}

// Due times follow what the plant announces, so it must announce nothing that it had no cause for.
void check_offsets(Hearing& hearing) {
  if (!hearing.ledger.editions_asked.empty()) return;
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    const Destination& destination = hearing.plant.destinations[id];
    if (destination.has_auto_offset() || !hearing.tapes[id].grid().has_changes()) continue;
    hearing.accuse("P2", "mislabelled", destination.name, hearing.measured.until,
                   "its link offset was changed, and nobody had asked for a change");
  }
}

}  // namespace

void check_frames(Hearing& hearing) {
  check_offsets(hearing);
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) FrameCheck(hearing, id).run();
  check_coverage(hearing);
}

}  // namespace fabric::lab
