// Walks each destination's tape and demands, for every change of source, an entry that named that frame.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "lab/judge/put_backs.h"

namespace fabric::lab {
namespace {

using State = Take::State;

// A level changed to `flow` somewhere from `earliest` to `frame`. They differ where frames were not seen.
struct Cut {
  std::size_t level = 0;
  FlowId flow = kNoFlow;
  std::int64_t earliest = 0;
  std::int64_t frame = 0;
  Window window;
  std::span<const FlowId> route;  // from `frame` on
  TrueTime output;                // of `frame`: after it was due, if the node's clock is behind
};

// What a take has to do with a cut, from the best explanation to the worst.
enum class Fit : std::uint8_t {
  named,
  unresolved,
  excused,
  undoes_later,
  twice,
  withdrawn,
  stopped,
  rejected,
  unnamed,
  denied,
  none
};

// A node whose clock has jumped ahead writes frames long before they are due.
TrueTime last_written(const FrameSpan& run) {
  return run.last_due - std::max<Nanos>(run.due - run.seen, 0ns);
}

class CutCheck {
 public:
  CutCheck(Hearing& hearing, DestinationId id)
      : hearing_(hearing),
        id_(id),
        destination_(hearing.plant.destinations[id]),
        tape_(hearing.tapes[id]),
        timeline_(hearing.ledger.takes_for(id)),
        put_backs_(hearing, id),
        levels_(destination_.levels.size()) {
    for (std::size_t i = 0; i < destination_.first_route.size(); ++i)
      levels_[i].flow = destination_.first_route[i];
  }

  void run() {
    const FrameSpan* previous = nullptr;
    for (const FrameSpan& run : tape_.runs()) {
      if (!run.route_known) continue;
      for (std::size_t level = 0; level < levels_.size(); ++level) {
        if (tape_.route(run)[level] == levels_[level].flow) continue;
        explain({level,
                 tape_.route(run)[level],
                 previous ? previous->end : 0,
                 run.frame,
                 {previous ? last_written(*previous) : run.due, run.due},
                 tape_.route(run),
                 std::max(run.due, run.seen)});
      }
      if (std::ranges::any_of(levels_, &LevelState::wrong)) discount(run);
      previous = &run;
    }
    check_nothing_is_astray();
  }

 private:
  struct LevelState {
    FlowId flow = kNoFlow;
    const Take* owner = nullptr;
    bool wrong = false;
    std::int64_t since = 0;  // the frame of its last cut
  };

  bool restarted(const Cut& cut) const {
    return cut.earliest < cut.frame &&
           hearing_.faults.any(cut.window, FaultNote::Kind::down, destination_.node);
  }

  bool falls_on(std::int64_t frame, const Cut& cut) const {
    return frame <= cut.frame && (frame >= cut.earliest || restarted(cut));
  }

  bool may_be_put_back(const Cut& cut) const {
    return put_backs_.may_be_astray(cut.level, levels_[cut.level].flow, cut.frame) &&
           put_backs_.is_rightful(cut.level, cut.flow, cut.frame);
  }

  // The take that a put-back has given this level to, and that must be put back in its turn.
  const Take* restored_by(const Cut& cut) const {
    const LevelState& level = levels_[cut.level];
    const Take* held = put_backs_.still_held(cut.level, cut.flow, cut.frame);
    const bool was_overridden =
        held && level.owner && level.owner->withdrawn() && !level.owner->precedes(*held);
    return was_overridden && put_backs_.may_be_astray(cut.level, level.flow, cut.frame) ? held : nullptr;
  }

  void check_put_back(const Cut& cut) {
    const auto blame = [&](std::string_view promise, const std::string& kind, std::string_view why) {
      hearing_.accuse(
          promise, kind, destination_.name, cut.window.until,
          fmt::format("it was put back to {} on frame {}, {}", hearing_.describe(cut.flow), cut.frame, why));
    };
    if (!put_backs_.is_named(cut.level, cut.earliest, cut.frame) && !restarted(cut) &&
        put_backs_.are_known(cut.window.from))
      blame("P2", "unnamed_cut", "which no put-back on record names");
    const Window before{cut.window.from - kCalm, cut.window.from};
    const LevelState& level = levels_[cut.level];
    if (hearing_.options.strict && level.owner && level.owner->withdrawn() &&
        tape_.due(level.since) < before.from && !hearing_.faults.may_await_a_write(before) &&
        !hearing_.faults.may_delay_take(destination_.node, cut.route, before))
      blame("P5", "withdrawn_fired", "over 3 s after the last fault that could delay it");
  }

  // Its nodes were down from before its frame until well after a cancel or lock, so nobody can have seen it
  // cut.
  bool was_stopped_unplayed(const Take& take) const {
    constexpr Nanos kWritingAhead = 500ms;
    constexpr Nanos kReplicasLag = 1s;
    const Salvo& salvo = *take.salvo;
    TrueTime stopped = salvo.cancel_stored.value_or(TrueTime::max());
    for (const Hold::Change& lock : hearing_.ledger.holds.lock(id_).changes()) {
      if (lock.on && !lock.refused && lock.sent > salvo.acknowledged && !salvo.saved && !salvo.overrides)
        stopped = std::min(stopped, lock.done);
    }
    if (stopped == TrueTime::max()) return false;
    const Window down{std::max(tape_.due(take.planned) - kWritingAhead, salvo.due),
                      std::max(stopped, tape_.due(take.named.back())) + kReplicasLag};
    const auto was_down = [&](ProcessId node) { return hearing_.faults.is_down(node, down); };
    return std::ranges::all_of(destination_.nodes(), was_down) && !hearing_.faults.may_have_lost_log(down) &&
           hearing_.faults.clock_error({down.from - 10s, down.until}) == 0ns;
  }

  Fit fit(const Take& take, const Cut& cut) const {
    const Salvo& salvo = *take.salvo;
    if (take.flows[cut.level] != cut.flow || salvo.due > cut.output) return Fit::none;
    if (take.rejected()) return Fit::rejected;
    if (take.replaced) return Fit::denied;
    if (take.fired && *take.fired != cut.frame && !restarted(cut)) {
      return take.named.empty() || take.named.back() >= cut.earliest ? Fit::twice : Fit::none;
    }
    if (take.state == State::unknown)
      return salvo.forgotten < cut.window.until ? Fit::unresolved : Fit::unnamed;

    const Take* owner = levels_[cut.level].owner;
    const bool undoes_later = owner && !owner->withdrawn() && take.precedes(*owner);
    if (std::ranges::none_of(take.named, [&](std::int64_t frame) { return falls_on(frame, cut); })) {
      return take.withdrawn() ? Fit::withdrawn : Fit::unnamed;
    }
    if (restarted(cut) && was_stopped_unplayed(take)) return Fit::stopped;
    if (take.withdrawn())
      return put_backs_.may_have_missed_withdrawal(take, cut.window.until) ? Fit::excused : Fit::withdrawn;
    return undoes_later ? Fit::undoes_later : Fit::named;
  }

  // On every level, but for those that a later take of the same frame claims.
  bool shows_whole(const Take& take, const Cut& cut) const {
    const auto agrees = [](FlowId asked, FlowId shown) { return asked == kLeftAlone || asked == shown; };
    return std::ranges::equal(take.flows, cut.route, agrees) ||
           (cut_frame(take) == cut.frame && standing_of(take, tape_, timeline_) != Standing::missing);
  }

  // A cancel that a fault held up lets its take fire, while another for that flow and frame may miss.
  bool withdrawn_one_shows(const Cut& cut) const {
    return std::ranges::any_of(timeline_, [&](const Take* take) {
      return fit(*take, cut) == Fit::excused && shows_whole(*take, cut);
    });
  }

  // It is on record as having missed this frame, and another that kept the frame accounts for the cut.
  bool is_covered(const Take& take, const Cut& cut) const {
    return take.named.back() > cut.frame && std::ranges::any_of(timeline_, [&](const Take* other) {
             return fit(*other, cut) == Fit::named && other->named.back() == cut.frame &&
                    shows_whole(*other, cut);
           });
  }

  void note_fired(Take& take, const Cut& cut) const {
    take.fired = cut.frame;
    take.at_start = restarted(cut);
  }

  void explain(const Cut& cut) {
    Take* best = nullptr;
    Fit best_fit = Fit::none;
    for (Take* take : timeline_) {
      const Fit found = fit(*take, cut);
      if (found == Fit::none || found > best_fit) continue;
      // Of two takes that name this flow and frame, one may have fired while the other missed.
      const bool whole = found == Fit::named && shows_whole(*take, cut);
      if (found == Fit::named && (!whole || take->named.back() > cut.frame) && withdrawn_one_shows(cut))
        continue;
      if (found == Fit::named && is_covered(*take, cut)) continue;
      // A node starts on the sum of all the takes that it missed.
      const bool summed = found == Fit::named && restarted(cut) && take->named.back() < cut.frame;
      if ((whole || summed) && !take->fired) note_fired(*take, cut);
      if (found == Fit::named && !whole && best_fit == Fit::named && best->fired == cut.frame) continue;
      best = take;
      best_fit = found;
    }

    if (spdlog::should_log(spdlog::level::debug)) {
      spdlog::debug("{} cut to {} on frame {}, at {:.3f} s, for {}", destination_.name,
                    hearing_.describe(cut.flow), cut.frame,
                    to_seconds(cut.window.until - hearing_.measured.from),
                    best ? best->salvo->id : "no salvo");
    }
    LevelState& level = levels_[cut.level];
    // A take that missed the frame of a put-back may seem to have cut on it, but only in part.
    const bool doubtful = best_fit == Fit::named && best->fired != cut.frame &&
                          put_backs_.is_named(cut.level, cut.earliest, cut.frame);
    if ((best_fit > Fit::excused || doubtful) && may_be_put_back(cut)) {
      check_put_back(cut);
      level = {.flow = cut.flow, .since = cut.frame};
      return;
    }
    if (const Take* restored = best_fit > Fit::excused ? restored_by(cut) : nullptr) {
      check_put_back(cut);
      level = {.flow = cut.flow, .owner = restored, .since = cut.frame};
      return;
    }
    if (best && !best->fired && !best->named.empty()) note_fired(*best, cut);
    level = {cut.flow, best, best_fit > Fit::excused, cut.frame};
    if (level.wrong) accuse(best_fit, best, cut);
  }

  void accuse(Fit found, const Take* take, const Cut& cut) {
    for (const Take* undo : timeline_) {
      if (!undo->salvo->undoes || undo->flows[cut.level] == cut.flow ||
          std::ranges::count(undo->named, cut.frame) == 0)
        continue;
      return hearing_.accuse("P2", "wrong_undo", destination_.name, cut.window.until,
                             fmt::format("undo {} cut to {}, which did not play just before salvo {}",
                                         undo->salvo->id, hearing_.describe(cut.flow), *undo->salvo->undoes));
    }
    const std::string what = fmt::format(
        "it cut to {} on frame {}; {}", hearing_.describe(cut.flow), cut.frame,
        take ? fmt::format("salvo {} (frames [{}]) ", take->salvo->id, fmt::join(take->named, ", ")) : "");
    const auto blame = [&](std::string_view promise, const std::string& kind, const char* why) {
      hearing_.accuse(promise, kind, destination_.name, cut.window.until, what + why);
    };
    switch (found) {
      case Fit::undoes_later:
        return blame("P2", "undid_later", "undid a later take");
      case Fit::twice:
        return blame("P1", "cut_twice", "had fired already");
      case Fit::withdrawn:
        return blame("P5", "withdrawn_fired", "was cancelled or had failed");
      case Fit::stopped:
        return blame("P5", "started_on_stopped", "was stopped while its node was down, and had never played");
      case Fit::rejected:
        // An accepted take for the same flow may have been given this frame since its last lookup.
        for (const Take* other : timeline_) {
          if (fit(*other, cut) == Fit::unnamed && other->state == State::accepted && !other->fired &&
              other->salvo->out_of_sight(cut.window.until))
            return hearing_.accuse_on_record(*other, cut.window.until, "P5", "rejected_fired",
                                             cut.window.until, what + "was rejected");
        }
        return blame("P5", "rejected_fired", "was rejected");
      case Fit::unnamed:
        return hearing_.accuse_on_record(*take, cut.window.until, "P2", "unnamed_cut", cut.window.until,
                                         what + "did not name that frame");
      case Fit::denied:
        return blame("P1", "replaced_fired", "is on record as never played");
      default:
        return blame("P2", "wrong_source", "no request asked for that");
    }
  }

  // Frames from a source that should not be playing are not clean.
  void discount(const FrameSpan& run) {
    const std::int64_t frames = std::min(run.end, tape_.first_due_at(hearing_.measured.until)) -
                                std::max(run.frame, tape_.first_due_at(hearing_.measured.from));
    if (run.flaw == Flaw::none && frames > 0) hearing_.wrong_frames[id_] += frames;
  }

  bool may_still_be_held_up(std::size_t level) const {
    Route rightful;
    if (level < destination_.first_route.size()) rightful.push_back(destination_.first_route[level]);
    for (const Take* take : timeline_) rightful.push_back(take->flows[level]);
    std::erase_if(rightful,
                  [&](FlowId flow) { return !put_backs_.is_rightful(level, flow, tape_.runs().back().end); });
    return hearing_.faults.may_delay_take(destination_.node, rightful,
                                          {hearing_.finished - kCalm, hearing_.finished});
  }

  void check_nothing_is_astray() {
    for (std::size_t i = 0; i < levels_.size(); ++i) {
      const LevelState& level = levels_[i];
      if (!level.owner || !level.owner->withdrawn() || level.wrong) continue;
      if (put_backs_.is_rightful(i, level.flow, tape_.runs().back().end)) continue;
      if (may_still_be_held_up(i)) continue;
      hearing_.accuse("P5", "withdrawn_fired", destination_.name, hearing_.finished,
                      fmt::format("salvo {} fired though cancelled or failed, and was never put back",
                                  level.owner->salvo->id));
    }
  }

  Hearing& hearing_;
  DestinationId id_;
  const Destination& destination_;
  const Tape& tape_;
  std::span<Take* const> timeline_;
  PutBacks put_backs_;
  std::vector<LevelState> levels_;
};

}  // namespace

void check_cuts(Hearing& hearing) {
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) CutCheck(hearing, id).run();
}

}  // namespace fabric::lab
