#include "registry/core/stranded_takes.h"

#include "control/timing.h"

namespace fabric::registry {
namespace {

using timing::kLeastJump;

// A node that has kept the old time a little longer must be able to say that it has cut.
constexpr Nanos kTimeToHear = timing::kContact + timing::kReportPeriod;

}  // namespace

bool StrandedTakes::is_stranded(DestinationId destination, const Take& take) const {
  const Destination& spec = context_.plant.destinations[destination];
  const PlantTime due = due_at(spec, take.place);
  const PlantTime now = context_.time();
  if (due <= now + kLeastJump) return false;
  const bool was_near = take.was_named_soon() || take.closing;
  const ReportedTake reported =
      due <= std::max(gone_back_from_, context_.evidence.takes().passed_by(context_.node_for(spec)))
          ? reports_.of(destination, take)
          : ReportedTake{};
  if (reported.report != nullptr && reported.report->due_again() != 0) return true;
  const TakeState said = reported.state;
  const bool is_passed = take.aired || said != TakeState::accepted;
  if (!was_near && !is_passed) return has_stranded_behind(destination, take);
  // A miss alone shows nothing: a node whose own clock is ahead must not bring a cue forward.
  if (due > now + timing::kFarAhead && (was_near || !has_missed(said))) return true;
  const auto salvo = context_.state.history().record(take.key);
  return (salvo && salvo->result.asked > now + kLeastJump) ||
         ((is_passed || take.closing) && due <= gone_back_from_) ||
         (!take.immediate && has_stranded_behind(destination, take));
}

// A take that named no frame, and was placed behind this cue, shows that the cue's time had come.
bool StrandedTakes::has_stranded_behind(DestinationId destination, const Take& cue) const {
  const TimeReached& reached = context_.sittings.reached();
  if (due_at(context_.plant.destinations[destination], cue.place) >
      std::max(reached.latest, reached.jump.from) + timing::kContact)
    return false;
  return std::ranges::any_of(context_.state.timeline(destination).takes, [&](const Take& take) {
    return take.immediate && take.entry > cue.entry && take.place >= cue.place &&
           is_stranded(destination, take);
  });
}

// A node whose clock is a little ahead fires early, while a take may still be placed before that one.
bool StrandedTakes::has_been_due(DestinationId destination, const Take& take) const {
  return due_at(context_.plant.destinations[destination], take.place) <= context_.time() ||
         is_stranded(destination, take);
}

bool StrandedTakes::may_have_aired(DestinationId destination, const Take& take) const {
  const Destination& spec = context_.plant.destinations[destination];
  const PlantTime due = due_at(spec, take.place);
  const PlantTime ahead = context_.time() + kLeastJump;
  if (due <= ahead || take.yields) return false;
  if (take.aired || context_.evidence.takes().is_due_again(context_.node_for(spec), destination, take.key))
    return true;
  if (has_had_its_say(context_.node_for(spec))) return false;
  const JumpBack& logged = context_.sittings.reached().jump;
  if (is_stranded(destination, take) || (take.entry <= gone_back_after_ && due <= gone_back_from_) ||
      (take.entry <= logged.after && due <= logged.from + timing::kContact))
    return true;
  const auto salvo = context_.state.history().record(take.key);
  return (salvo && salvo->result.asked > ahead) || is_of_unclosed_period(context_.node_for(spec), take);
}

// Only its node can say how far that period got, since it may have played on after the replicas had stopped.
bool StrandedTakes::is_of_unclosed_period(ProcessId node, const Take& take) const {
  const Period& present = context_.sittings.reached().present();
  const LatestReport& said = context_.evidence.of(node);
  return (take.entry < present.first || present.founded != context_.clock.founded()) &&
         (said.revision == 0 || said.proved + kTimeToHear < nodes_heard_by_);
}

// Since the last jump. A node that has restarted can tell only once it has its routes.
bool StrandedTakes::has_had_its_say(ProcessId node) const {
  const LatestReport& said = context_.evidence.of(node);
  return reports_.is_current(node) && said.revision > 0 && said.proved + kTimeToHear >= nodes_heard_by_;
}

bool StrandedTakes::is_ahead(ProcessId node) const {
  return context_.evidence.takes().passed_by(node) > context_.time() + kLeastJump &&
         reports_.is_current(node);
}

bool StrandedTakes::is_out_of_order(DestinationId destination, bool is_changing) {
  follow_time();
  const Destination& spec = context_.plant.destinations[destination];
  const bool is_unheard = context_.steady() < nodes_heard_by_;
  if (!(is_unheard || may_be_stranded_ || is_ahead(context_.node_for(spec))) ||
      !reports_.is_current(context_.node_for(spec)))
    return false;
  const auto is_in_the_way = [&](const Take& take) {
    const PlantTime due = due_at(spec, take.place);
    return is_stranded(destination, take) ||
           (is_unheard && due > context_.time() + kLeastJump && due <= gone_back_from_);
  };
  return (is_unheard && is_changing) ||
         std::ranges::any_of(context_.state.timeline(destination).takes, is_in_the_way);
}

void StrandedTakes::follow_time() {
  if (!context_.knows_time()) return;
  if (const Revision logged = context_.sittings.reached().jump.after;
      std::exchange(logged_jump_, logged) != logged)
    may_be_stranded_ = true;
  const PlantTime before = std::exchange(last_time_, context_.time());
  if (before - last_time_ < kLeastJump) return;
  gone_back_from_ = before + timing::kContact;  // nodes may have kept that time a little longer
  gone_back_after_ = context_.state.revision();
  nodes_heard_by_ = context_.steady() + kTimeToHear;
  may_be_stranded_ = true;
  next_search_ = {};
  frames_.forget_last_takes();
}

// A long schedule is slow to read, so it looks only on taking the lead, after a jump, while a node tells of
// frames that are still to come, and while any is left.
void StrandedTakes::look_for_stranded() {
  const SteadyTime now = context_.steady();
  if (now < next_search_) return;
  next_search_ = now + timing::kSettlePeriod;
  const auto is_node_ahead = [&](const auto& each) { return is_ahead(each.first); };
  if (!may_be_stranded_ && std::ranges::none_of(context_.evidence.takes().nodes(), is_node_ahead)) return;

  std::map<SalvoKey, std::vector<DestinationId>> ready;
  std::set<SalvoKey> held;
  may_be_stranded_ = false;
  set_settings_back();
  for (const DestinationId id : context_.state.busy().all()) {
    const ProcessId node = context_.node_for(id);
    const auto& takes = context_.state.timeline(id).takes;
    bool is_first = true;
    for (const Take& take : takes) {
      if (!is_stranded(id, take)) continue;
      may_be_stranded_ = true;
      if (!reports_.is_current(node)) continue;
      // One that is over needs a new place only if it cannot be settled, as it would beat every later take.
      if (!std::exchange(is_first, false) || take.closing) {
        held.insert(take.key);
      } else if (&take != takes.data() || !can_be_settled(reports_.of(id, take).state)) {
        ready[take.key].push_back(id);
      }
    }
  }
  if (ready.empty()) next_search_ = now + timing::kReportPeriod;
  if (!may_be_stranded_) return stranded_since_.reset();
  if (!stranded_since_) stranded_since_ = now;
  if (now - *stranded_since_ < kTimeToHear) return;
  if (!ready.empty()) next_search_ = now + NodeReports::kProbeRepeat;  // others may wait behind these
  for (const auto& [key, destinations] : ready) {
    const auto salvo = context_.state.history().record(key);
    if (!salvo || (salvo->closes_whole && !salvo->closed_by.empty() && !has_partly_aired(salvo->result)))
      continue;
    if (!held.contains(key) && !amendments_.has(key) && !stops_.is_stopping(*salvo) &&
        !amendments_.are_many())
      bring_forward(key, destinations);
  }
}

void StrandedTakes::set_settings_back() {
  if (!context_.knows_time()) return;
  for (const bool unseen : {false, true}) {
    const auto [from, after] =
        unseen ? context_.sittings.reached().jump : JumpBack{gone_back_from_, gone_back_after_};
    pb::Entry entry;
    pb::SetBack& set_back = *entry.mutable_amend()->mutable_set_back();
    set_back.set_from(epoch_ns(from));
    set_back.set_after(after);
    set_back.set_to(epoch_ns(context_.time()));
    set_back.set_unseen(unseen);
    set_back.set_kept_through(context_.sittings.reached().left(context_.clock.founded()));
    if (!context_.state.settings().has_stranded(set_back)) continue;
    may_be_stranded_ = true;
    if (!amendments_.has(entry.amend().key())) amendments_.propose(entry);
  }
}

void StrandedTakes::bring_forward(SalvoKey key, const std::vector<DestinationId>& destinations) {
  pb::Entry entry;
  pb::AmendEntry& amend = *entry.mutable_amend();
  amend.set_key(key);
  amend.set_brought_forward(true);
  amend.add_causes("the plant's time went back");
  PlantTime time = frames_.earliest(destinations) + timing::prefetch(0ns);
  PlantTime was = PlantTime::max();
  // It stays behind those that were brought forward before it, and behind earlier cues that are now near.
  for (const DestinationId id : destinations) {
    const auto& takes = context_.state.timeline(id).takes;
    const auto own = std::ranges::find(takes, key, &Take::key);
    for (const Take& take : takes) {
      const PlantTime due = due_at(context_.plant.destinations[id], take.place);
      const bool came_first =
          take.entry < own->entry && take.place <= own->place && due <= context_.time() + kLeastJump;
      if (came_first || (take.was_named_soon() && !is_stranded(id, take))) time = std::max(time, due);
      if (take.key == key) was = std::min(was, due);
    }
  }
  if (time >= was) return;
  for (const DestinationId id : destinations) {
    amend.add_rescheduled(id);
    amend.add_frames(first_due(context_.plant.destinations[id], time).value);
    amend.add_cause_of(0);
  }
  entry.set_reach_by(epoch_ns(time - kWriteAhead));
  amendments_.propose(entry);
}

}  // namespace fabric::registry
