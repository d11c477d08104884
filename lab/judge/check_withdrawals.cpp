// Holds takes to the locks and cancels that should have stopped them.
#include <fmt/format.h>

#include "lab/judge/put_backs.h"

namespace fabric::lab {
namespace {

// Whether there was time to tell a node, between `stopped` and a frame.
bool is_long_after(const Hearing& hearing, TrueTime due, TrueTime stopped) {
  return due > stopped + 100ms + 2 * hearing.reach + hearing.faults.clock_error({stopped - 10s, due});
}

// Whether a take that stands fired that long after `stopped`.
bool outlived(const Hearing& hearing, const Take& take, TrueTime stopped) {
  if (!take.fired || take.withdrawn() || take.salvo->may_be_cancelled()) return false;
  const std::int64_t frame = take.picked == take.fired ? *take.fired : take.named.back();
  return is_long_after(hearing, hearing.tapes[*take.destination].due(frame), stopped);
}

// Whether each of its flows was playing when it was stopped, or another take had been asked to put it there
// first. An override that was scheduled for later does not count.
bool may_restate(const Hearing& hearing, const Take& take, TrueTime stopped) {
  if (stopped == TrueTime::max()) return true;
  const Tape& tape = hearing.tapes[*take.destination];
  const FrameSpan* run = tape.known_from(std::min(tape.first_due_at(stopped), take.planned - 1));
  const auto is_later_override = [&](const Take& other) {
    return other.salvo->overrides && other.salvo->asked_frame &&
           is_long_after(hearing, tape.due(other.planned), stopped);
  };
  for (std::size_t level = 0; level < take.flows.size(); ++level) {
    const FlowId flow = take.flows[level];
    const auto sets_it = [&](const Take* other) {
      return other != &take && other->flows[level] == flow && !other->named.empty() &&
             !take.precedes(*other) && !is_later_override(*other) &&
             tape.due(other->named.back()) > stopped - kCalm;
    };
    if (flow != kLeftAlone && run != nullptr && tape.route(*run)[level] != flow &&
        std::ranges::none_of(hearing.ledger.takes_for(*take.destination), sets_it))
      return false;
  }
  return true;
}

void check_lock(Hearing& hearing, const Take& take, const std::string& where) {
  const Salvo& salvo = *take.salvo;
  const Hold& lock = hearing.ledger.holds.lock(*take.destination);
  if (salvo.overrides) return;
  // A saved one passes a lock that was there before it, and must then change nothing until that is lifted.
  const bool passes = salvo.saved && lock.may_be_on({salvo.due, salvo.acknowledged}) &&
                      may_restate(hearing, take, salvo.acknowledged);
  if (passes && (!take.fired || take.withdrawn())) return;
  const TrueTime cut = passes ? hearing.tapes[*take.destination].due(*take.fired) : salvo.acknowledged;
  if (lock.surely_on({salvo.due, cut})) {
    return hearing.accuse("P2", "cut_through_lock", where, salvo.due,
                          fmt::format("salvo {} was accepted while it was locked", salvo.id));
  }
  for (const Hold::Change& change : lock.changes()) {
    if (!change.on || change.done == TrueTime::max() || salvo.due > change.done) continue;
    const bool came_first = salvo.acknowledged < change.sent ||
                            lock.surely_on({change.done, std::max(change.done, salvo.acknowledged)});
    if (passes && change.sent < salvo.acknowledged) continue;
    if (!came_first || !outlived(hearing, take, change.done)) continue;
    // A saved one also passes a lock that comes after it, and cuts if that is lifted before its frame.
    const TrueTime due = hearing.tapes[*take.destination].due(take.planned);
    if (salvo.saved && may_restate(hearing, take, change.done) &&
        !lock.surely_on({change.done, due + hearing.faults.clock_error({change.done, due})}))
      continue;
    return hearing.accuse("P2", "cut_through_lock", where, change.done,
                          fmt::format("salvo {} cut on frame {}, long after lock {}, and was not withdrawn",
                                      salvo.id, *take.fired, change.id));
  }
}

// An unlock binds as soon as a take could cut, which allows for the last commits that a fault has slowed.
void check_release(Hearing& hearing, const Take& take, const std::string& where) {
  const Salvo& salvo = *take.salvo;
  if (!salvo.saved || !salvo.asked_frame || !(take.unchanged || take.kept_out)) return;
  const TrueTime due = hearing.tapes[*take.destination].due(take.named.back());
  const Window ever{TrueTime::min(), due};
  const Nanos notice = 150ms + 3 * hearing.reach + hearing.faults.clock_error(ever) +
                       (hearing.faults.any(ever) || !hearing.options.strict ? 5s : 0s);
  // One that is asked for later can still meet a take that is not known to have cut.
  if (hearing.ledger.holds.lock(*take.destination).may_be_on({due - notice, TrueTime::max()})) return;
  hearing.accuse("P2", "not_released", where, due,
                 fmt::format("salvo {} yielded to a lock that had been lifted in good time", salvo.id));
}

// When the first cancel or lock that may have met the take was sent.
TrueTime first_stop(const Hearing& hearing, const Take& take) {
  TrueTime first = take.salvo->cancel_sent.value_or(TrueTime::max());
  for (const Hold::Change& change : hearing.ledger.holds.lock(*take.destination).changes()) {
    if (change.on && !change.refused && change.done > take.salvo->due) first = std::min(first, change.sent);
  }
  return first;
}

// What any replica has shown as cut is known to have, unless a fault may have kept that replica from saying
// so.
void check_shown_cut(Hearing& hearing, const AsRun& row) {
  const Take& take = *row.take;
  if (!row.cut || take.state != Take::State::cancelled || take.salvo->requires_all) return;
  const Destination& destination = hearing.plant.destinations[*take.destination];
  const TrueTime stopped = first_stop(hearing, take);
  if (!hearing.options.strict || stopped < row.answered || stopped == TrueTime::max() ||
      !hearing.faults.spare_all_but(destination.node, {row.answered - kCalm, stopped + kCalm}))
    return;
  hearing.accuse(
      "P2", "cut_withdrawn", destination.name, stopped,
      fmt::format("salvo {} had been shown as cut, and a later cancel or lock withdrew it", take.salvo->id));
}

// A cancel or lock that is in the log before its frame leaves all of an all-or-nothing salvo, or none.
void check_whole(Hearing& hearing, const Salvo& salvo) {
  const auto stands = [](const Take& take) { return take.state == Take::State::accepted && take.fired; };
  const auto played = std::ranges::find_if(salvo.takes, stands);
  if (!salvo.requires_all || played == salvo.takes.end() || salvo.may_be_cancelled()) return;
  const TrueTime due = hearing.tapes[*played->destination].due(played->planned);
  TrueTime sent = TrueTime::max();
  for (const Take& take : salvo.takes) {
    if (take.state != Take::State::cancelled || !take.destination) continue;
    // One that passed a lock which outlasted its frame ends by itself, whatever becomes of a cancel.
    if (salvo.saved && !salvo.overrides &&
        hearing.ledger.holds.lock(*take.destination).surely_on({salvo.due, due}))
      continue;
    const TrueTime stop = first_stop(hearing, take);
    if (!salvo.saved || stop == salvo.cancel_sent || !may_restate(hearing, take, stop))
      sent = std::min(sent, stop);
  }
  if (sent > due - hearing.reach || std::ranges::any_of(hearing.plant.replicas, [&](ProcessId replica) {
        return hearing.faults.may_hold_up(replica, {sent - 1s, due + 1s});
      }))
    return;
  hearing.accuse("P2", "stopped_in_part", salvo.id, sent,
                 "it required all its routes, and a cancel or lock before its frame stopped only some");
}

}  // namespace

void check_withdrawals(Hearing& hearing) {
  for (const AsRun& row : hearing.ledger.as_run) check_shown_cut(hearing, row);
  for (const Salvo& salvo : hearing.ledger.salvos) {
    check_whole(hearing, salvo);
    for (const Take& take : salvo.takes) {
      if (!take.destination || take.named.empty()) continue;
      const std::string& where = hearing.plant.destinations[*take.destination].name;
      check_lock(hearing, take, where);
      check_release(hearing, take, where);
      if (take.stopped && take.fired && !take.withdrawn()) {
        hearing.accuse("P2", "false_stop", where, salvo.due,
                       fmt::format("a lock said that it had stopped salvo {}, which cut", salvo.id));
      }
      if (salvo.cancel_decided && outlived(hearing, take, *salvo.cancel_decided)) {
        hearing.accuse("P2", "cut_after_cancel", where, *salvo.cancel_decided,
                       fmt::format("salvo {} cut on frame {}, long after its cancel was answered", salvo.id,
                                   *take.fired));
      }
      if (take.withdrawn_on && *take.withdrawn_on < take.named.back()) {
        hearing.accuse(
            "P2", "withdrawn_renamed", where, salvo.due,
            fmt::format("salvo {} was withdrawn, and then given frame {}", salvo.id, take.named.back()));
      }
    }
  }
}

}  // namespace fabric::lab
