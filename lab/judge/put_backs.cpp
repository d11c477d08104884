#include "lab/judge/put_backs.h"

#include <algorithm>

#include "lab/judge/misses.h"

namespace fabric::lab {
namespace {

constexpr Nanos kWaitForNode = 1s;
constexpr Nanos kWritingAhead = 50ms;

// Whether a cancel was seen to be held up on its way to the cut at the end of `way`, or the node's word on
// its way back for most of the time that the registry waits for it.
bool met_a_stall(const Hearing& hearing, ProcessId node, TrueTime sent, Window way) {
  const FaultLog& faults = hearing.faults;
  if (hearing.options.strict) return false;
  return hearing.options.hold_ups_unseen || faults.host_spoiled({way.from, way.until + kWaitForNode}) ||
         (sent < way.until && faults.held_up_for(node, {sent, way.until}) > 0ns) ||
         faults.held_up_for(node, {way.until, way.until + 2 * kWaitForNode}) > kWaitForNode / 2;
}

// A cancel or lock met its all-or-nothing salvo, and a fault may have made another of its takes miss.
bool goes_with_another(const Hearing& hearing, const Take& take, TrueTime until) {
  const Salvo& salvo = *take.salvo;
  if (!salvo.requires_all || !(salvo.cancel_sent || salvo.cancel_unanswered)) return false;
  return std::ranges::any_of(salvo.takes, [&](const Take& other) {
    return &other != &take && other.state == Take::State::cancelled && other.destination &&
           !other.named.empty() &&
           may_have_missed(hearing, other,
                           {hearing.tapes[*other.destination].due(other.planned), until + 1s});
  });
}

bool stands(const Take& take, std::size_t level, std::int64_t frame) {
  return take.state == Take::State::accepted && !take.replaced && take.flows[level] != kLeftAlone &&
         !take.named.empty() && take.named.back() <= frame;
}

}  // namespace

bool PutBacks::may_have_missed_withdrawal(const Take& take, TrueTime until) const {
  constexpr Nanos kRecovery = 1s;  // to connect again, catch up or elect a leader
  const TrueTime withdrawn = take.state == Take::State::cancelled
                                 ? take.salvo->cancel_sent.value_or(take.salvo->due)
                                 : take.salvo->due;
  // A withdrawal must reach both twins.
  const ProcessId node = std::ranges::max(hearing_.plant.destinations[id_].nodes(), {}, [&](ProcessId each) {
    return hearing_.faults.may_hold_up(each, {withdrawn - kRecovery, until});
  });
  // One that had cut may still be withdrawn, if a fault kept the report of that from the registry until then.
  constexpr Nanos kReporting = 500ms;
  const auto unreported_at = [&](std::optional<TrueTime> asked) {
    return asked > until && hearing_.faults.may_hold_up(node, {*asked - kRecovery - kReporting, *asked});
  };
  // So may one whose cancel came too near the cut to stop it, or to know of it. A cancel takes as long as its
  // salvo did, and a node writes ahead. One that was answered before the frame could be written was in time.
  const Salvo& salvo = *take.salvo;
  const Nanos way = std::min(salvo.acknowledged, salvo.due + kReporting) - salvo.due + kWritingAhead;
  const TrueTime answered = salvo.cancel_decided.value_or(TrueTime::max());
  const bool too_near =
      salvo.cancel_sent > until - way && salvo.cancel_sent < until + way && answered > until - kWritingAhead;
  // A stall or a lossy way can hold it up by that little. But one that was sent after the cut must wait for
  // the node's word.
  const bool held_up = too_near &&
                       (salvo.cancel_sent < until || answered > *salvo.cancel_sent + kWaitForNode) &&
                       (met_a_stall(hearing_, node, *salvo.cancel_sent, {until - way, until}) ||
                        control_meets_a_fault(hearing_, take, {until, until}));
  const bool afterwards =
      too_near || unreported_at(salvo.cancel_sent) || unreported_at(salvo.cancel_unanswered);
  const Window window{std::min(withdrawn, until) - kRecovery, until + (afterwards ? kReporting : 0ns)};
  return !take.stopped &&
         (held_up || hearing_.faults.may_hold_up(node, window) || goes_with_another(hearing_, take, until));
}

bool PutBacks::may_be_astray(std::size_t level, FlowId flow, std::int64_t frame) const {
  return std::ranges::any_of(timeline_, [&](const Take* take) {
    return take->withdrawn() && take->flows[level] == flow && !take->named.empty() && take->planned < frame &&
           (take->fired || may_have_missed_withdrawal(*take, tape_.due(take->named.back())));
  });
}

bool PutBacks::is_last(const Take* take, std::size_t level, std::int64_t frame) const {
  return std::ranges::none_of(timeline_, [&](const Take* later) {
    return stands(*later, level, frame) && !later->salvo->may_be_cancelled() &&
           (take == nullptr || take->precedes(*later));
  });
}

bool PutBacks::is_rightful(std::size_t level, FlowId flow, std::int64_t frame) const {
  const Route& first = hearing_.plant.destinations[id_].first_route;
  if (flow == (level < first.size() ? first[level] : kNoFlow) && is_last(nullptr, level, frame)) return true;
  return std::ranges::any_of(timeline_, [&](const Take* take) {
    const bool unanswered = take->state == Take::State::unknown && take->fired;
    return take->flows[level] == flow && (stands(*take, level, frame) || unanswered) &&
           is_last(take, level, frame);
  });
}

// A cancel is decided only once the node has confirmed it.
const Take* PutBacks::still_held(std::size_t level, FlowId flow, std::int64_t frame) const {
  const TrueTime due = tape_.due(frame);
  const auto held = std::ranges::find_if(timeline_, [&](const Take* take) {
    return take->withdrawn() && take->flows[level] == flow && take->fired && *take->fired < frame &&
           take->salvo->cancel_decided.value_or(TrueTime::max()) > due - kWritingAhead &&
           may_have_missed_withdrawal(*take, due) && is_last(take, level, frame);
  });
  return held == timeline_.end() ? nullptr : *held;
}

bool PutBacks::is_named(std::size_t level, std::int64_t first, std::int64_t last) const {
  const auto within = [&](std::int64_t frame) { return first <= frame && frame <= last; };
  return std::ranges::any_of(hearing_.ledger.put_backs_for(id_), within) ||
         std::ranges::any_of(timeline_, [&](const Take* take) {
           return take->rescheduled() && take->flows[level] != kLeftAlone && within(take->named.back());
         });
}

bool PutBacks::are_known(TrueTime from) const {
  const TrueTime end = hearing_.finished;
  return hearing_.ledger.knows_put_backs() && !hearing_.faults.any({end - kCalm, end}) &&
         hearing_.ledger.must_remember(from - kCalm, end);
}

}  // namespace fabric::lab
