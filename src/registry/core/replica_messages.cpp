// What other processes send to a replica.
#include <spdlog/spdlog.h>

#include "control/codec.h"
#include "control/timing.h"
#include "plant/region.h"
#include "registry/as_run/recorder.h"
#include "registry/core/adoption.h"
#include "registry/core/replica.h"
#include "registry/core/revoker.h"
#include "registry/core/venue_limits.h"

namespace fabric::registry {
namespace {

// A router obeys the highest rank. Old disks give revisions out again, but in a later sitting, whose id is a
// time in nanoseconds and so outweighs any revision. A drain keeps the sitting in which it was last judged
// safe: it may have ended in lost entries, and its router be the only way.
std::uint64_t rank_of_drain(const Context& context, ProcessId router) {
  const Drains& drains = *context.state.drains();
  if (context.is_drained(router)) return context.sittings.of(drains.last_drain) + drains.last_drain;
  return context.sittings.of(context.state.revision()) + drains.revision;
}

// A node has the names of its own destinations only, and may cancel a salvo that has others.
SalvoResult with_foreign_names(const Plant& plant, ProcessId node, SalvoResult result) {
  for (RouteResult& route : result.routes) {
    if (route.destination >= plant.destinations.size()) continue;
    const Destination& destination = plant.destinations[route.destination];
    if (destination.plays_on(node)) continue;
    route.name = destination.name;
    route.destination = kNoDestination;
    for (LevelChange& change : route.levels) {
      if (change.level < destination.levels.size())
        change.level = former(result, destination.levels[change.level].name);
    }
  }
  return result;
}

}  // namespace

void Replica::on_control(ProcessId from, std::string_view bytes) {
  Pooled<pb::Control> message;
  const bool replica = std::ranges::count(context.plant.replicas, from) != 0;
  if (from >= context.plant.processes.size() || !message.parse(bytes)) {
    ++context.counts.malformed;
  } else if (bytes.empty() && (replica || context.log->has_vote(from))) {
    context.log->on_hang_up(context.now, from);
  } else if (!context.channel.same_origin(*message)) {
    if (!bytes.empty()) ignore(from);
  } else if (message->has_log() && (replica || context.log->has_vote(from))) {
    context.log->on_message(context.now, from, message->log());
  } else if (message->has_farewell()) {
    recorder->outages().on_farewell(from, message->farewell());
  } else if (context.plant.processes[from].removed) {
    if (!context.log->has_vote(from) && !message->has_edition()) publisher_.offer_edition(from);
  } else if (message->has_edition() && replica) {
    on_offer(message->edition());
  } else if ((message->has_coming_edition() || message->has_edition_built()) && replica) {
    if (hear_notice) hear_notice(context.now, from, *message);
  } else if (message->has_annex() && replica) {
    if (context.annex != nullptr) context.annex->on_message(message->annex());
  } else if (message->has_as_run() && replica) {
    recorder->on_message(from, message->as_run());
  } else if (message->has_grant() || message->has_probe() || message->has_ask_holdings()) {
    heartbeat_.on_control(context.now, from, bytes);
    if (message->has_grant() && context.log->leader() == from && context.clock.locked() &&
        heartbeat_.contacts().is_of_one_date(context.now, message->grant(), context.time()))
      shared_time_ = context.clock.founded();
  } else if (message->has_holdings()) {
    on_holdings(from, message->holdings(), context.channel.same_plant(*message));
  } else if (!is_understood(from, *message)) {
    if (message->has_report()) glean(from, message->report());
    ignore(from);
  } else if (message->has_report()) {
    on_report(from, message->report());
    glean(from, message->report());
  } else if (message->has_request()) {
    on_request(from, message->request());
  } else if (message->has_ready()) {
    leader_.on_ready(from, message->ready());
  } else if (message->has_pick() && replica) {
    pass_on_pick(context, message->pick());
  } else if (message->has_lamps() && replica) {
    if (lamps.hear_replica(message->lamps())) listeners.note_news();
  } else if (message->has_hearsay() && replica) {
    reconciler_.on_hearsay(from, message->hearsay());
  } else if (message->has_hint() && replica) {
    on_leaders_hints(from, message->hint());
  }
}

void Replica::on_leaders_hints(ProcessId leader, const pb::Hint& notice) {
  publisher_.on_hinted(leader, notice.key());
  const SalvoRequest request{.routes = routes_in(context.plant, notice)};
  if (request.routes.empty() || !in_service_) return;
  Plan plan = planner_.survey(request);
  plan.result.time = decode_time(notice.not_before());
  plan.seconding = true;
  plan.round = notice.round();
  publisher_.hint(notice.key(), request, plan);
}

// A heartbeat holds no ids, so it may be from any later edition.
bool Replica::is_understood(ProcessId from, const pb::Control& message) const {
  return context.channel.same_plant(message) || (context.plant.processes[from].role != Role::node &&
                                                 message.report().edition() > own_plant.edition.number() + 1);
}

void Replica::ignore(ProcessId from) {
  if (context.counts.other_plant++ == 0)
    spdlog::warn("\"{}\" runs from another plant file or another release of fabric, and is ignored",
                 context.plant.processes[from].name);
}

// Their heartbeats are a second apart, and meanwhile other regions would refuse a source that is back.
void Replica::tell_borders(const std::vector<FlowId>* was_absent, ProcessId node) {
  const std::vector<FlowId>* absent = context.evidence.of(node).absent.get();
  if (absent != nullptr && was_absent != nullptr ? *absent == *was_absent : absent == was_absent) return;
  pb::Control probe;
  probe.set_probe(true);
  for (const ProcessId border : context.evidence.borders()) context.channel.send(border, probe);
}

void Replica::on_report(ProcessId from, const pb::Report& report) {
  if (report.edition() < context.plant.edition.number()) publisher_.offer_edition(from);
  publisher_.note_report(from, report);
  pb::Control answer;
  const auto was_absent = context.evidence.of(from).absent;
  if (context.evidence.hear(from, report, *answer.mutable_grant())) {
    if (context.plant.processes[from].role == Role::node) tell_borders(was_absent.get(), from);
    check_history(from);
    if (!report.observations().empty()) listeners.note_news();
    if (report.asked_epoch() > context.log->epoch()) context.evidence.estrange(from, report.asked_epoch());
    context.standby.on_report(context, from, report.standby());
    const Nanos way = context.transit.between(context.self, from).value_or(0ns);
    context.lateness.hear(context.steady(), from, report, 2 * way);
    context.doubts.hear(context.steady(), from, report, context.lateness.of_node(context.steady(), from));
    context.doubts.follow(context.steady(), paths_);
    reconciler_.on_news();
    if (in_service_) context.reservations.on_report(report);
    recorder->outages().on_report(from, report);
    phases.hear(from, report);
    absences_.hear(from, report);
    if (dated_ != PlantTime{}) chronicle.on_report(dated_, from, report, context.evidence);
  } else {
    ++context.counts.stale_reports;
  }
  const bool has_quorum =
      in_service_ && context.log->keeps_up() && context.log->has_quorum(context.now, timing::kQuorumAge);
  answer.mutable_grant()->set_lease(has_quorum);
  answer.mutable_grant()->set_wants_cuts(listeners.any());
  if (context.clock.locked()) {
    if (context.log->leader() == context.self) shared_time_ = context.clock.founded();
    answer.mutable_grant()->set_time(epoch_ns(context.time()));
    answer.mutable_grant()->set_leaders_date(shared_time_ == context.clock.founded());
  }
  if (context.plant.processes[from].role == Role::router) {
    answer.mutable_grant()->set_drained(context.is_drained(from));
    answer.mutable_grant()->set_epoch(context.log->epoch());
    answer.mutable_grant()->set_drains_revision(rank_of_drain(context, from));
    if (is_border(context.plant, from)) context.evidence.list_absent_exports(*answer.mutable_grant());
  }
  if (has_quorum && report.users_version() < context.state.users()->version())
    *answer.mutable_grant()->mutable_users() = *context.state.users();
  if (has_quorum) loans_.tell(context, from, *answer.mutable_grant());
  if (has_quorum && context.annex != nullptr) context.annex->tell_groups(from, *answer.mutable_grant());
  answer.mutable_grant()->set_nothing_stored(has_quorum && publisher_.has_nothing_for(from));
  absences_.answer(report, *answer.mutable_grant());
  recorder->outages().acknowledge(from, *answer.mutable_grant());
  const Journaled journaled = judge_journal(context, from, report);
  answer.mutable_grant()->set_lacks_journaled(has_quorum && journaled == Journaled::lost);
  if (has_quorum && journaled == Journaled::lost) {
    answer.mutable_grant()->set_epoch(context.log->epoch());
    for (const DestinationId id : context.plant.processes[from].destinations) {
      if (context.state.timeline(id).lock) answer.mutable_grant()->add_locked(id);
    }
  }
  if (journaled == Journaled::ahead) leader_.hear_of_sitting(report.journaled().sitting());
  context.channel.send(from, answer);
  if (has_quorum && leader_.active()) revoke_again(context, from, report, tracker);
  if (!has_quorum || journaled != Journaled::known ||
      has_lost(decode(report.era()), report.revision(), report.sitting()))
    return;
  if (report.revision() > 0 || !report.locked() || context.plant.processes[from].destinations.empty())
    return publisher_.catch_up(from, report);
  // A node starts on the first routes that it gets, so they must lack no take that it fired in its last run.
  tracker.confirm(timing::kQuorumAge, [this, from, report](bool confirmed) {
    if (confirmed && in_service_) publisher_.catch_up(from, report);
  });
}

bool Replica::has_lost(Era era, Revision revision, SittingId sitting) const {
  return era == context.era() && context.sittings.has_lost(revision, sitting);
}

void Replica::check_history(ProcessId node) {
  const LatestReport& said = context.evidence.of(node);
  if (said.era == context.era()) leader_.hear_of_sitting(said.sitting);
  if (has_lost(said.era, said.revision, said.sitting)) context.evidence.estrange(node);
}

void Replica::on_request(ProcessId from, const pb::Request& message) {
  auto request = decode(message);
  // No other process has cause to, and a stolen one must not enrol its thief.
  const bool is_from_replica = context.plant.processes[from].role == Role::registry;
  if (!request || (!is_from_replica && is_for_admins(verb_of(request->intent)))) {
    ++context.counts.malformed;
  } else if (context.plant.processes[from].role == Role::node) {
    on_activation(from, message, std::move(*request));
  } else if (!context.plant.processes[from].dials && !request->dry_run &&
             check_request(*request, message.cancel()).empty()) {
    // Its replica repeats it, and has a fresh ticket by then.
    const auto expires = end_of_life(context.evidence.clock(), message);
    if (!expires || *expires <= context.steady()) return publisher_.probe(from);
    ForwardedRequest forwarded{std::make_shared<const SalvoRequest>(std::move(*request)), message.cancel(),
                               message.call()};
    if (message.has_asked()) forwarded.asked = decode_time(message.asked());
    forwarded.expires = *expires;
    forwarded.via = from;
    forwarded.hinted = planner_.as_heard(from, message);
    leader_.consider(std::move(forwarded), message.after());
  }
}

void Replica::on_activation(ProcessId node, const pb::Request& message, SalvoRequest request) {
  auto answer = [this, node, call = message.call()](const std::shared_ptr<const SalvoResult>& result) {
    pb::Control out;
    out.mutable_answer()->set_call(call);
    encode(with_foreign_names(context.plant, node, *result), *out.mutable_answer()->mutable_result());
    // The network may hand this replica the node's request again, when it could be passed on.
    if (result->refusal == Refusal::unavailable && !result->stale && result->reason != kNotSentJustNow) {
      out.mutable_answer()->mutable_result()->set_outcome(static_cast<std::uint32_t>(Outcome::unknown));
      out.mutable_answer()->mutable_result()->clear_refusal();
    }
    context.channel.send(node, out);
  };
  if (context.plant.processes[node].dials) {
    if (const auto why = why_beyond_venue(context.plant, node, request, message.cancel()); !why.empty())
      return answer(bare_result(request.id, Outcome::rejected, Refusal::invalid, std::string(why)));
  }
  // A request that the network held back for long is one whose client has stopped waiting.
  const auto ticket = context.evidence.clock().redeem(message.echo());
  if (!ticket || context.steady() - *ticket > timing::kContact) return;
  const Nanos left = end_of_life(context.evidence.clock(), message).value_or(*ticket) - context.steady();
  request.patience.age = [left] { return timing::kRequestLife - left; };
  if (message.has_sent())
    request.patience.senders_time = [time = decode_time(message.sent()) + request.patience.age()] {
      return time;
    };
  message.cancel() ? tracker.cancel(std::move(request), answer) : tracker.submit(std::move(request), answer);
}

}  // namespace fabric::registry
