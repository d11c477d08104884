// Holds each salvo to what its clients were told.
#include <fmt/format.h>

#include <algorithm>

#include "lab/judge/misses.h"
#include "lab/judge/put_backs.h"

namespace fabric::lab {
namespace {

constexpr Nanos kRejectWithin = 1s;
constexpr Nanos kRescheduleWithin = 2s;
constexpr Nanos kLately = 3s;          // in a real run, a split this soon after a fault is put down to it
constexpr Nanos kPreparation = 500ms;  // before that, a stall cannot harm a scheduled salvo

// For how long the destination was seen to play between two frames. While it outputs nothing it can fire no
// take, and what the judge could not read may have held one.
Nanos time_played(const Tape& tape, std::int64_t from, std::int64_t until) {
  std::int64_t frames = 0;
  for (const FrameSpan& run : tape.from(from)) {
    if (run.frame >= until) break;
    if (run.route_known) frames += std::min(run.end, until) - std::max(run.frame, from);
  }
  return frames * tape.grid().period();
}

// Whether the plant was seen to lack the means to cut this output.
bool is_starved(const Hearing& hearing, const Tape& tape, Window window) {
  return meets(hearing.overruns, window) || hearing.faults.host_spoiled(window) ||
         meets(times_of_loss({&tape, 1}, {window}), window);
}

// From the loss of most replicas' logs until a forced recovery, nothing can give a take a new frame.
bool awaits_recovery(const Hearing& hearing, Window window) {
  const std::vector<TrueTime>& recoveries = hearing.ledger.recoveries;
  const auto next = std::ranges::lower_bound(recoveries, window.from);
  const TrueTime since = next == recoveries.begin() ? TrueTime::min() : next[-1];
  return next != recoveries.end() && hearing.faults.may_have_lost_log({since, window.until});
}

// A take that missed its frame is dropped if later ones claim its levels before it is rescheduled.
bool overtaken(const Hearing& hearing, const Take& take, DestinationId id, bool or_while_starved) {
  const Tape& tape = hearing.tapes[id];
  const auto shown = tape.route(*tape.known_from(take.named.back()));
  for (std::size_t level = 0; level < take.flows.size(); ++level) {
    if (take.flows[level] == kLeftAlone || take.flows[level] == shown[level]) continue;
    const auto claims = [&](const Take* other) {
      if (other == &take || other->flows[level] == kLeftAlone || other->named.empty()) return false;
      // Its client was told at once that it never plays, so nothing is lost if the other is then stopped.
      if (take.taken_over && !other->salvo->asked_frame && other->salvo->due < take.salvo->acknowledged &&
          take.salvo->due < other->salvo->acknowledged && !other->precedes(take))
        return true;
      if (other->withdrawn())
        return other->fired && other->flows[level] == take.flows[level];  // it did this one's work
      const Window before{tape.due(other->planned) - kRescheduleWithin, tape.due(other->planned)};
      return !other->precedes(take) &&
             (time_played(tape, take.named.back(), other->planned) < kRescheduleWithin ||
              hearing.faults.may_delay_take(hearing.plant.destinations[id].node, take.flows, before) ||
              hearing.faults.may_await_a_write(before) || awaits_recovery(hearing, before) ||
              (or_while_starved && is_starved(hearing, tape, {tape.due(take.named.back()), before.until})));
    };
    if (std::ranges::none_of(hearing.ledger.takes_for(id), claims)) return false;
  }
  return true;
}

void check_applied(Hearing& hearing, const Take& take, DestinationId id) {
  const Tape& tape = hearing.tapes[id];
  if (standing_of(take, tape, hearing.ledger.takes_for(id)) != Standing::missing) return;
  const std::string& where = hearing.plant.destinations[id].name;
  const TrueTime due = tape.due(cut_frame(take));
  if (take.fired) {
    return hearing.accuse(
        "P2", "torn", where, due,
        fmt::format("on frame {} only some essences of salvo {} cut", *take.fired, take.salvo->id));
  }
  const TrueTime settled = hearing.finished - kRescheduleWithin;
  if (due > settled || take.salvo->may_be_cancelled() || overtaken(hearing, take, id, false)) return;
  if (hearing.faults.any({settled, hearing.finished}) &&
      may_have_missed(hearing, take, {hearing.finished - 1s, hearing.finished}))
    return;
  // A starved plant may have given it a frame since its last lookup, or may yet. The drill fails either way.
  const TrueTime sought = take.salvo->sought == TrueTime::min() ? hearing.finished : take.salvo->sought;
  if (!take.replaced && !take.said_cut &&
      is_starved(hearing, tape, {sought - kRescheduleWithin, hearing.finished})) {
    return hearing.accuse(
        "drill", "still_waiting", where, due,
        fmt::format("salvo {} had not cut, and the plant was still overloaded", take.salvo->id));
  }
  if (take.replaced && overtaken(hearing, take, id, true)) {
    return hearing.accuse(
        "drill", "replaced_late", where, due,
        fmt::format("salvo {} waited over 2 s in a starved plant, and a later take then replaced it",
                    take.salvo->id));
  }
  hearing.accuse_on_record(take, std::max(take.salvo->sought, due + kRescheduleWithin), "P1", "lost_change",
                           due,
                           fmt::format("salvo {} was acknowledged for frames [{}] and never cut{}",
                                       take.salvo->id, fmt::join(take.named, ", "),
                                       take.replaced   ? "; it is on record as replaced"
                                       : take.said_cut ? "; it is on record as cut"
                                                       : ""));
}

void check_cut_off(Hearing& hearing, const Take& take) {
  const Salvo& salvo = *take.salvo;
  const Destination& destination = hearing.plant.destinations[*take.destination];
  // An unscheduled route that passes a lock is never sent to its node, so it is no activation.
  if (salvo.saved && !salvo.asked_frame && take.unchanged && !take.said_cut &&
      hearing.ledger.holds.lock(*take.destination).may_be_on({salvo.due, salvo.acknowledged}))
    return;
  const auto is_cut_off = [&](ProcessId node) {
    return hearing.faults.lacks_quorum(node, {salvo.due - kRejectWithin, salvo.acknowledged});
  };
  if (!std::ranges::all_of(destination.nodes(), is_cut_off)) return;
  hearing.accuse("P5", "accepted_while_cut_off", destination.name, salvo.due,
                 fmt::format("salvo {} was accepted over 1 s after its node lost the registry", salvo.id));
}

// Whether it was rescheduled, and another take that kept the first frame cut on it to all that this one
// changes. The output then looks the same whenever this one fired.
bool hidden(const Hearing& hearing, const Take& take) {
  const DestinationId id = *take.destination;
  const auto covers = [&](const Take& other) {
    const Tape& tape = hearing.tapes[id];
    const auto* before = tape.known_from(*take.fired - 1);
    for (std::size_t level = 0; level < take.flows.size(); ++level) {
      const FlowId asked = take.flows[level];
      const bool already_on =
          before != nullptr && tape.cuts_on(*take.fired) && tape.route(*before)[level] == asked;
      if (asked != kLeftAlone && asked != other.flows[level] && !already_on) return false;
    }
    return true;
  };
  return take.named.back() > take.fired &&
         std::ranges::any_of(hearing.ledger.takes_for(id), [&](const Take* other) {
           // A cancel that a fault held up lets its take fire, and the cut is then put down to this one.
           const bool fired =
               other->fired == take.fired ||
               (other->withdrawn() && !other->named.empty() &&
                PutBacks(hearing, id).may_have_missed_withdrawal(*other, hearing.tapes[id].due(*take.fired)));
           return fired && other->named.back() == take.fired && covers(*other);
         });
}

// Whether later takes for its frame set all its levels, and a fault let one of them be seen to play though it
// was withdrawn. This one then never had that frame, and is wanted only once the other is put back.
bool displaced(const Hearing& hearing, const Take& take) {
  const DestinationId id = *take.destination;
  Route left = take.flows;
  bool by_withdrawn = false;
  const FrameSpan* shown = hearing.tapes[id].known_from(take.planned);
  for (const Take* other : hearing.ledger.takes_for(id)) {
    if (other->named.empty() || other->planned != take.planned) continue;
    // Of two that were under way at once, either may be the later. Then the other must be seen to have cut.
    const bool won = other != &take && other->withdrawn() && other->fired == take.planned;
    if (!take.precedes(*other) && (!won || other->precedes(take))) continue;
    if (other->withdrawn() &&
        !PutBacks(hearing, id).may_have_missed_withdrawal(*other, hearing.tapes[id].due(take.planned)))
      continue;
    for (std::size_t level = 0; level < left.size(); ++level) {
      if (other->flows[level] == kLeftAlone || take.flows[level] == kLeftAlone) continue;
      left[level] = kLeftAlone;
      by_withdrawn |= other->withdrawn() && shown != nullptr &&
                      hearing.tapes[id].route(*shown)[level] == other->flows[level];
    }
  }
  return by_withdrawn && std::ranges::count(left, kLeftAlone) == std::ssize(left);
}

// The takes that cut after the salvo's first cut, or failed though another cut on its frame, and when that
// was.
struct Split {
  std::vector<const Take*> stragglers;
  Window first_cut{TrueTime::max(), TrueTime::max()};  // from when it was first named for
  Nanos first_end = Nanos::max();                      // of the period in which that was
};

// Destinations differ in rate and link offset, so one instant is anything within a period of it.
Split find_split(const Hearing& hearing, const Salvo& salvo) {
  Split split;
  std::vector<std::pair<const Take*, Nanos>> starts;  // of the period in which each cut
  std::vector<const Take*> failed;
  Nanos& first_end = split.first_end;
  bool on_time = false;
  for (const Take& take : salvo.takes) {
    if (!take.destination || take.named.empty() || take.state == Take::State::cancelled) continue;
    const Tape& tape = hearing.tapes[*take.destination];
    if (take.state == Take::State::failed) failed.push_back(&take);
    if (!take.fired || take.at_start || hidden(hearing, take)) continue;
    // Where frames were skipped, the cut is taken to be on the frame named.
    const auto named = std::ranges::upper_bound(take.named, *take.fired);
    const std::int64_t frame = named == take.named.begin() ? *take.fired : *std::prev(named);
    starts.emplace_back(&take, tape.grid().due(frame - 1));
    on_time |= frame == take.planned;
    if (tape.grid().due(frame) >= first_end) continue;
    first_end = tape.grid().due(frame);
    split.first_cut = {tape.due(take.planned), tape.due(frame)};
  }
  if (on_time) split.stragglers = failed;
  for (const auto& [take, start] : starts) {
    if (start >= first_end) split.stragglers.push_back(take);
  }
  return split;
}

// By its output alone, so a take counts though it was replaced before it could cut, or cut on no named frame.
bool shows_old_source(const Hearing& hearing, const Take& take, const Split& split) {
  if (!take.destination || take.named.empty() || take.state == Take::State::cancelled) return false;
  const Tape& tape = hearing.tapes[*take.destination];
  if (split.first_end == Nanos::max() || (take.fired && tape.grid().due(*take.fired - 1) < split.first_end))
    return false;
  Take with_first = take;
  with_first.fired = take.planned;
  while (tape.grid().due(*with_first.fired) < split.first_end) ++*with_first.fired;
  return standing_of(with_first, tape, hearing.ledger.takes_for(*take.destination)) == Standing::missing;
}

void check_split(Hearing& hearing, const Salvo& salvo) {
  const Split split = find_split(hearing, salvo);
  const auto lags = [&](const Take& take) { return shows_old_source(hearing, take, split); };
  if (split.stragglers.empty() && std::ranges::none_of(salvo.takes, lags)) return;
  ++hearing.verdict.split_salvos;
  const Window cut{split.first_cut.from, split.first_cut.until + kLateAfter};
  const Window preparing{std::max(salvo.due, cut.from - kPreparation), cut.until};
  hearing.verdict.spared.split_salvos += hearing.faults.host_spoiled(preparing) ? 0 : 1;
  if (!hearing.options.strict &&
      !(hearing.options.hitless && hearing.faults.any({cut.from - kLately, cut.until})))
    return;
  // With mixed rates and link offsets, a route's own frame may be due well after the first cut.
  const auto unexcused = std::ranges::find_if(split.stragglers, [&](const Take* take) {
    const TrueTime own = hearing.tapes[*take->destination].due(take->planned);
    return !may_have_missed(hearing, *take, {cut.from, std::max(cut.until, own)}) &&
           !displaced(hearing, *take);
  });
  if (unexcused == split.stragglers.end()) return;
  if (hearing.faults.host_stalled(preparing)) {
    ++hearing.verdict.unproven_salvos;
    return;
  }
  hearing.accuse(
      "P2", "split_salvo", salvo.id, salvo.due,
      fmt::format("{} of its {} routes did not cut with the first, and nothing held up the one to {}",
                  split.stragglers.size(), salvo.takes.size(),
                  hearing.plant.destinations[*(*unexcused)->destination].name));
}

void check_failure(Hearing& hearing, const Take& take) {
  const Destination& destination = hearing.plant.destinations[*take.destination];
  const Tape& tape = hearing.tapes[*take.destination];
  if (!take.blames_source || !hearing.options.strict || tape.runs().empty()) return;
  const TrueTime due = tape.due(take.planned);
  if (!hearing.faults.spare_all_but(destination.node, {due - kCalm, take.failed_by})) return;
  hearing.accuse("P1", "false_failure", destination.name, due,
                 fmt::format("salvo {} failed for an absent source, and none was absent", take.salvo->id));
}

void check_undoes_last(Hearing& hearing, const Salvo& undo) {
  const Salvo* subject = undo.undoes_last ? hearing.ledger.find(*undo.undoes) : nullptr;
  if (subject == nullptr || hearing.faults.may_have_lost_log({subject->due, undo.acknowledged})) return;
  const auto later = std::ranges::find_if(hearing.ledger.salvos, [&](const Salvo& other) {
    return other.due > subject->acknowledged && other.acknowledged < undo.due;
  });
  if (later == hearing.ledger.salvos.end()) return;
  hearing.accuse("P2", "wrong_undo", undo.id, undo.due,
                 fmt::format("it undid salvo {}, though {} was its sender's last", subject->id, later->id));
}

void check_remembered(Hearing& hearing, const Salvo& salvo) {
  if (salvo.forgotten < salvo.acknowledged || !hearing.ledger.must_remember(salvo.due, salvo.forgotten))
    return;
  if (hearing.faults.may_have_lost_log({salvo.due, salvo.forgotten})) return;
  hearing.accuse("P1", "forgotten", salvo.id, salvo.forgotten,
                 "it was acknowledged, and a later lookup found no such salvo");
}

}  // namespace

void check_salvos(Hearing& hearing) {
  for (const Salvo& salvo : hearing.ledger.salvos) {
    if (!salvo.accepted()) continue;
    if (salvo.contradicted || salvo.all_attempts_rejected) {
      hearing.accuse("P1", "outcome_changed", salvo.id, salvo.due,
                     "one answer says accepted, and another rejected");
    }
    if (salvo.misnamed) {
      hearing.accuse("P2", "misnamed", salvo.id, salvo.due,
                     "an answer's frames do not follow from the frame asked for or named");
    }
    check_remembered(hearing, salvo);
    check_split(hearing, salvo);
    check_undoes_last(hearing, salvo);
    for (const Take& take : salvo.takes) {
      if (!take.destination || take.named.empty()) continue;
      check_cut_off(hearing, take);
      check_failure(hearing, take);
      if (take.state == Take::State::accepted) check_applied(hearing, take, *take.destination);
    }
  }
}

}  // namespace fabric::lab
