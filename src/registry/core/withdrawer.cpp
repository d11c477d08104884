#include "registry/core/withdrawer.h"

#include "control/timing.h"

namespace fabric::registry {

void Withdrawer::close_takes() {
  const SteadyTime now = context_.steady();
  auto before = std::exchange(closings_, {});
  std::set<ProcessId> awaited;
  stops_.forget_undecided();
  for (const SalvoKey key : context_.state.closing()) {
    SteadyTime& since = closings_[key] = before.try_emplace(key, now).first->second;
    const auto salvo = context_.state.history().record(key);
    if (salvo && !amendments_.has(key)) close_takes(*salvo, since, awaited);
  }
  std::erase_if(left_stranded_, [&](const auto& each) { return !closings_.contains(each.first); });
  if (awaited.empty() || now < next_probe_) return;
  next_probe_ = now + NodeReports::kProbeRepeat;
  for (const ProcessId node : awaited) publisher_.probe(node);
}

void Withdrawer::close_takes(const Record& salvo, SteadyTime& awaited_since, std::set<ProcessId>& awaited) {
  std::vector<DestinationId> closing;
  for (const auto& [id, cause] : salvo.closed_by) closing.push_back(id);
  // However slow the plant, a lock does not leave a take to cut this long after it.
  const PlantTime reachable = std::min(frames_.earliest(closing), context_.time() + timing::kLease);
  const bool whole = salvo.closes_whole && !has_partly_aired(salvo.result) &&
                     !aired_before_its_locks(salvo) && !is_handed_over(salvo.result, context_.time());
  const bool overdue = context_.steady() - awaited_since > timing::kContact;
  const bool in_time = is_still_stoppable(salvo, closing);
  const bool can_wait = !whole || salvo.result.routes.size() == 1 || can_wait_whole(salvo);
  pb::Entry entry;
  for (const DestinationId id : closing) {
    const Destination& destination = context_.plant.destinations[id];
    const Take* take = context_.state.timeline(id).find(salvo.entry);
    assert(take != nullptr);
    // Its node may hold a pick. Once it is withdrawn nobody would ask for that, or wait for it to answer.
    if (take->is_open()) {
      awaited_since = context_.steady();
      hold_supported(id, *take);
      continue;
    }
    const TakeState said = reports_.of(id, *take).state;
    const PlantTime due = due_at(destination, take->frame);
    // A lock leaves a slow node the later frame that it was first given.
    const bool is_renamed = salvo.locks.empty() ? take->frame != take->place : take->reschedules > 0;
    const bool still_ahead = (is_renamed && due >= reachable) || stranded_.is_stranded(id, *take) ||
                             left_stranded_.contains({salvo.key, id});
    const bool stands = can_be_settled(said) && said != TakeState::unknown;
    bool left_to_node = false;
    if (stands) {
      settler_.hurry();
    } else if (can_wait && said == TakeState::accepted && stranded_.may_have_aired(id, *take)) {
      left_to_node = true;
      left_stranded_.emplace(salvo.key, id);
    } else if (has_missed(said) || said == TakeState::unknown || still_ahead || in_time) {
      entry.mutable_amend()->add_withdrawn(id);
    } else if (overdue || context_.evidence.silent_for(context_.node_for(destination), timing::kContact)) {
      const bool is_due = due <= context_.time();
      const bool inquired =
          !is_due || reports_.hearsay().inquire(context_.node_for(destination), awaited_since);
      // What a node says counts only once it has taken up this epoch, a moment after its adoption.
      const Era era = context_.evidence.of(context_.node_for(destination)).era;
      const bool is_rejoining = context_.awaits_adoption(context_.node_for(destination)) ||
                                context_.is_estranged(context_.node_for(destination)) ||
                                (era != Era{} && era != context_.era());
      // A replica that has since ended may have shown it as cut.
      left_to_node = is_due && inquired && can_wait &&
                     (is_rejoining || !reports_.hearsay().is_complete(context_.node_for(destination),
                                                                      context_.time() - (due - kWriteAhead)));
      if (inquired && !left_to_node) entry.mutable_amend()->add_withdrawn(id);
    } else if (due > context_.time()) {
      awaited_since = context_.steady();
    } else {
      awaited.insert(context_.node_for(destination));
    }
    if (stands || left_to_node) continue;
    if (whole) stops_.note_undecided(salvo.key);
    hold_supported(id, *take);
  }
  // The answer to the cancel or lock must not wait for an earlier take that keeps missing.
  for (const DestinationId id : closing) {
    const Take* take = context_.state.timeline(id).find(salvo.entry);
    if (!stops_.may_be_recalled(salvo.key) &&
        is_one_of(reports_.of(id, *take).state, {TakeState::cut, TakeState::skipped}) &&
        (due_at(context_.plant.destinations[id], take->frame) <= context_.time() ||
         stranded_.is_stranded(id, *take)) &&
        take >= std::to_address(settler_.finished_takes(id).end()))
      entry.mutable_amend()->add_stood(id);
  }
  if (!entry.has_amend()) return;
  entry.mutable_amend()->set_key(salvo.key);
  entry.mutable_amend()->set_whole(whole);
  amendments_.propose(entry);
}

// Whether a node says that some of it was on air before the first of them can have been sent. After a
// recovery or a spell without a quorum, the log may not say so yet.
bool Withdrawer::aired_before_its_locks(const Record& salvo) const {
  const auto lock = salvo.locks.empty() ? nullptr : context_.state.history().record(salvo.locks.front());
  return lock && std::ranges::any_of(salvo.result.routes, [&](const RouteResult& route) {
           if (!is_pending(route.state) || route.destination == kNoDestination) return false;
           const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
           return take != nullptr && has_aired(reports_.of(route.destination, *take).state) &&
                  due_at(context_.plant.destinations[route.destination], take->frame) + timing::kRequestLife <
                      lock->result.asked;
         });
}

// Whether a whole salvo can wait for a silent node, which may have aired it. It cannot once any part is still
// to come, has missed, or has cut and may have to be put back.
bool Withdrawer::can_wait_whole(const Record& salvo) const {
  return std::ranges::all_of(salvo.result.routes, [&](const RouteResult& route) {
    if (!is_pending(route.state)) return route.state != TakeState::relayed;
    if (route.destination == kNoDestination) return false;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    return take != nullptr &&
           (due_at(context_.plant.destinations[route.destination], take->frame) <= context_.time() ||
            stranded_.may_have_aired(route.destination, *take)) &&
           is_one_of(reports_.of(route.destination, *take).state, {TakeState::accepted, TakeState::resumed});
  });
}

// A salvo that passed a lock on the strength of this take is put back if that never cuts: see
// take_supports.cpp.
void Withdrawer::hold_supported(DestinationId id, const Take& undecided) {
  for (const Take& take : context_.state.timeline(id).takes) {
    if (!take.yields || &take < &undecided) continue;
    const auto salvo = context_.state.history().record(take.key);
    if (salvo && salvo->result.require_all) stops_.note_undecided(take.key);
  }
}

// A scheduled salvo was judged too near by commits that were slow, and that of its cancel or lock was not.
bool Withdrawer::is_still_stoppable(const Record& salvo, std::vector<DestinationId> stopped) {
  if (salvo.result.span) return false;  // it may have been too near for its other regions
  for (const RouteResult& route : salvo.result.routes) {
    if (salvo.closes_whole && route.state == TakeState::accepted) stopped.push_back(route.destination);
  }
  const auto goes_on = [&](const RouteResult& route) {
    const Take* take = is_pending(route.state)
                           ? context_.state.timeline(route.destination).find(salvo.entry, route.frame)
                           : nullptr;
    return route.state == TakeState::relayed || (take != nullptr && take->immediate);
  };
  return salvo.result.time > context_.time() &&
         frames_.earliest(stopped) - frames_.recovered_by() + context_.clock.rough_bound(context_.now) +
                 timing::kMissGather <
             salvo.result.time &&
         std::ranges::none_of(salvo.result.routes, goes_on);
}

// Each destination's withdrawals are confirmed in their order, and one entry serves many salvos.
void Withdrawer::confirm_cancels(const std::function<void()>& look_again) {
  if (confirmations_ >= kConfirmationsAtOnce) return;
  const auto reported_of = [&](DestinationId id, const Withdrawal& withdrawal) {
    return context_.evidence.takes().of(context_.plant, context_.era(), id, withdrawal);
  };
  std::vector<DestinationId> heard;
  for (const DestinationId id : context_.state.in_doubt()) {
    if (!confirming_.contains(id) &&
        reported_of(id, context_.state.timeline(id).withdrawn.front()).state != TakeState::withdrawn)
      heard.push_back(id);
  }
  if (heard.empty()) return;

  pb::Entry entry;
  pb::AmendEntry& amend = *entry.mutable_amend();
  const std::size_t share = std::max<std::size_t>(kConfirmationsAtOnce / heard.size(), 1);
  int reports = 0;
  for (const DestinationId id : heard) {
    const std::span withdrawn(context_.state.timeline(id).withdrawn);
    for (const Withdrawal& withdrawal : withdrawn.first(std::min(share, withdrawn.size()))) {
      const ReportedTake reported = reported_of(id, withdrawal);
      if (reported.state == TakeState::withdrawn ||
          (reported.report != nullptr && ++reports > kMaxReportsAtOnce))
        break;
      pb::TakeReport& report = *amend.add_confirmed();
      if (reported.report != nullptr) report = *reported.report;
      report.set_destination(id);
      report.set_key(withdrawal.key);
      report.set_state(static_cast<std::uint32_t>(reported.state));
    }
  }
  const std::size_t count = amend.confirmed_size();
  const auto again = [this, heard, count, look_again] {
    for (const DestinationId id : heard) confirming_.erase(id);
    confirmations_ -= count;
    look_again();
  };
  if (!leader_.propose(entry, again)) return;
  confirming_.insert(heard.begin(), heard.end());
  confirmations_ += count;
}

}  // namespace fabric::registry
