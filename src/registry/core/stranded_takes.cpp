#include "registry/core/stranded_takes.h"

#include "control/timing.h"

namespace fabric::registry {

bool StrandedTakes::is_stranded(DestinationId destination, const Take& take) const {
  return take.immediate &&
         due_at(context_.plant.destinations[destination], take.place) > context_.time() + timing::kFarAhead;
}

// A node whose clock is ahead fires early, while a take may still be placed before that one.
bool StrandedTakes::has_been_due(DestinationId destination, const Take& take) const {
  const PlantTime due = due_at(context_.plant.destinations[destination], take.place);
  const PlantTime now = context_.time();
  return due <= now || (due > now + timing::kFarAhead && (take.immediate || due <= gone_back_from_));
}

void StrandedTakes::follow_time() {
  if (!context_.knows_time()) return;
  const PlantTime before = std::exchange(last_time_, context_.time());
  if (before - last_time_ < timing::kFarAhead / 2) return;
  gone_back_from_ = before + timing::kContact;  // nodes may have kept that time a little longer
  may_be_stranded_ = true;
}

// A long schedule is slow to read, so it looks only on taking the lead, after a jump, and while any is left.
void StrandedTakes::look_for_stranded() {
  const SteadyTime now = context_.steady();
  if (!may_be_stranded_ || now < next_search_) return;
  next_search_ = now + timing::kSettlePeriod;

  std::map<SalvoKey, std::vector<DestinationId>> ready;
  std::set<SalvoKey> held;
  may_be_stranded_ = false;
  set_settings_back();
  for (const DestinationId id : context_.state.busy().all()) {
    const ProcessId node = context_.plant.destinations[id].node;
    bool is_first = true;
    for (const Take& take : context_.state.timeline(id).takes) {
      if (!is_stranded(id, take)) continue;
      may_be_stranded_ = true;
      if (!reports_.is_current(node)) continue;
      if (!std::exchange(is_first, false) || take.closing) {
        held.insert(take.key);
      } else if (!is_over(reports_.of(id, take).state)) {
        ready[take.key].push_back(id);
      }
    }
  }
  // A node that has kept the old time a little longer must first be able to say that it has cut.
  if (!may_be_stranded_) return stranded_since_.reset();
  if (!stranded_since_) stranded_since_ = now;
  if (ready.empty()) next_search_ = now + timing::kContact;
  if (now - *stranded_since_ < timing::kContact + timing::kReportPeriod) return;
  for (const auto& [key, destinations] : ready) {
    const auto salvo = context_.state.history().record(key);
    if (salvo && !held.contains(key) && !amendments_.has(key) && !stops_.is_stopping(*salvo) &&
        !amendments_.are_many())
      bring_forward(key, destinations);
  }
}

void StrandedTakes::set_settings_back() {
  if (!context_.knows_time() || !context_.state.settings().has_stranded(gone_back_from_, context_.time()))
    return;
  may_be_stranded_ = true;
  pb::Entry entry;
  pb::SetBack& set_back = *entry.mutable_amend()->mutable_set_back();
  set_back.set_from(epoch_ns(gone_back_from_));
  set_back.set_to(epoch_ns(context_.time()));
  if (!amendments_.has(entry.amend().key())) amendments_.propose(entry);
}

void StrandedTakes::bring_forward(SalvoKey key, const std::vector<DestinationId>& destinations) {
  pb::Entry entry;
  pb::AmendEntry& amend = *entry.mutable_amend();
  amend.set_key(key);
  amend.set_brought_forward(true);
  amend.add_causes("the plant's time went back");
  PlantTime time = frames_.earliest(destinations) + timing::prefetch(0ns);
  for (const DestinationId id : destinations) {  // it stays behind those that were brought forward before it
    for (const Take& take : context_.state.timeline(id).takes) {
      if (take.immediate && !is_stranded(id, take))
        time = std::max(time, due_at(context_.plant.destinations[id], take.place));
    }
  }
  for (const DestinationId id : destinations) {
    amend.add_rescheduled(id);
    amend.add_frames(first_due(context_.plant.destinations[id], time).value);
    amend.add_cause_of(0);
  }
  entry.set_reach_by(epoch_ns(time - kWriteAhead));
  amendments_.propose(entry);
}

}  // namespace fabric::registry
