// How a node takes in what the replicas push.
#include "control/abridge.h"
#include "control/codec.h"
#include "node/agent/agent.h"

namespace fabric {

void Agent::take_in_pushes(LocalTime now) {
  while (!pushes_.empty() && work_ < kWorkInATurn) {
    if (!clock_.locked() || take_in(clock_.plant_time(now), pushes_.front())) pushes_.pop_front();
  }
}

// Returns whether it is done with the push.
bool Agent::take_in(PlantTime now, Pushes::Waiting& waiting) {
  const pb::Push& push = waiting.push;
  // What it has told a later epoch that it holds must stay true until that has adopted it.
  if (push.era().epoch() < asked_epoch_) return true;
  if (!std::exchange(waiting.begun, true)) {
    if (!enter_era(push)) return true;
    // One entry's push may be old news from a replica that is catching up, and is no route to start on.
    if (revision_ == 0 && push.since() > 0) {
      contacts_.report_by({});
      return true;
    }
    waiting.first_notice = arrivals_.on_push(now, waiting.from, push, push.revision() > revision_);
    // Another replica's copy can only vouch for a frame.
    if (push.revision() <= revision_ && awaiting_vouching_ == 0) return true;
    headings_.note(push.salvos());
    for (const pb::Heading& each : push.salvos()) {
      if (open_.has(each.key()) && push.revision() > revision_) headings_.replace(each);  // for its frame
    }
  } else {
    waiting.first_notice = false;  // another salvo's hint may have come since
  }
  for (Pooled<pb::Timeline> message; waiting.taken < push.timelines_size(); ++waiting.taken) {
    if (work_ >= kWorkInATurn) return false;
    work_ += push.timelines(waiting.taken).size();
    if (!message.parse(push.timelines(waiting.taken)) || !take_in(now, *message, waiting)) {
      ++malformed_;
      return true;
    }
  }
  finish(waiting);
  return true;
}

// Returns whether the timeline was sound.
bool Agent::take_in(PlantTime now, const pb::Timeline& message, Pushes::Waiting& waiting) {
  const DestinationId destination = message.destination();
  if (is_of_later_edition(message)) {
    if (!is_mine(destination) || message.revision() > crosspoint(destination).timeline().revision)
      set_aside(destination, message.revision());
    return true;
  }
  if (!is_mine(destination)) return false;
  const std::uint32_t slot = slots_[destination];
  Crosspoint& crosspoint = crosspoints_[slot];
  waiting.withdraws = waiting.withdraws || !message.withdrawn().empty();
  if (message.revision() <= crosspoint.timeline().revision) {
    crosspoint.accept_vouching(message);
    if (lines_[slot].awaits_vouching) twins_.note(era_.epoch, crosspoint);
    follow_vouching(slot);
  } else if (std::optional<Timeline> timeline = fill_out(message, crosspoint.timeline())) {
    const auto sound_take = [&](const pb::Take& take) {
      return is_sound(destination, decode_flows(take.flows()));
    };
    if (!is_sound(destination, timeline->base) || std::ranges::count(timeline->base, kKeepFlow) != 0 ||
        !std::ranges::all_of(message.takes(), sound_take))
      return false;
    new_frames_.note(message);
    for (const Take& take : timeline->takes) {
      if (take.immediate && revision_ > 0 && take.entry > crosspoint.timeline().revision)
        phases_.on_entry(now, take.key, destination, take.flows, take.frame);
    }
    if (!lines_[slot].has_played) journal_.recall(plant_->destinations[destination], destination, *timeline);
    timeline->term = waiting.push.term();
    const Revision had = crosspoint.timeline().revision;
    crosspoint.update(std::move(*timeline), now);
    if (!lines_[slot].has_played) journal_.recall_cuts(plant_->destinations[destination], crosspoint);
    journal_.note_timeline(destination);
    open_.note(now, crosspoint, had, waiting.push.term());
    hold_picks(now);
    if (const auto aside = set_aside_.find(destination);
        aside != set_aside_.end() && aside->second <= message.revision())
      set_aside_.erase(aside);
    refresh(slot);
    work_ += kWorkForATake * (crosspoint.in_sight() + crosspoint.timeline().withdrawn.size());
  } else {
    waiting.incomplete = true;
  }
  if (!waiting.first_notice) return true;
  const auto& takes = crosspoint.timeline().takes;
  if (const auto take = std::ranges::find(takes, waiting.push.salvo(), &Take::key); take != takes.end())
    arrivals_.await(destination, take->flows, crosspoint.soonest(*take));
  return true;
}

bool Agent::is_of_later_edition(const pb::Timeline& message) const {
  const auto has_unknown = [&](const WireFlows& flows) {
    return std::ranges::any_of(
        flows, [&](FlowId flow) { return is_flow(flow) && !plant_->has_flow(flow); }, decode_flow);
  };
  if (message.destination() >= slots_.size()) return message.destination() < kMaxFlows;
  return is_mine(message.destination()) &&
         (has_unknown(message.base()) || std::ranges::any_of(message.takes(), [&](const pb::Take& take) {
            return has_unknown(take.flows());
          }));
}

// The node may stay on its edition for long, and its other destinations must not wait.
void Agent::set_aside(DestinationId destination, Revision revision) {
  if (set_aside_.empty()) understood_ = {revision_, sitting_};
  set_aside_[destination] = std::max(set_aside_[destination], revision);
}

void Agent::ask_again() {
  if (std::exchange(set_aside_, {}).empty()) return;
  std::tie(revision_, sitting_) = understood_;
  wants_whole_ = true;
  pushes_.begin_again();
}

void Agent::finish(const Pushes::Waiting& waiting) {
  const pb::Push& push = waiting.push;
  for (const pb::Setting& setting : push.settings()) keep(setting, push.term());
  headings_.forget_unused(crosspoints_, settings_);
  const bool follows = push.since() <= revision_;
  if (follows && push.revision() > revision_) {
    wants_whole_ = waiting.incomplete;
    if (!waiting.incomplete) std::tie(revision_, sitting_) = std::pair(push.revision(), push.sitting());
  }
  // The report fetches what it lacks, and a cancel's answer waits for it.
  if (!follows || waiting.incomplete || waiting.withdraws) hurry_report({});
}

// The revision that it will have once it is done with the push in hand.
Revision Agent::taking_in() {
  if (pushes_.empty()) return 0;
  const Pushes::Waiting& waiting = pushes_.front();
  return waiting.begun && !waiting.incomplete && waiting.push.since() <= revision_ ? waiting.push.revision()
                                                                                   : 0;
}

void Agent::follow_vouching(std::size_t slot) {
  const bool awaits = crosspoints_[slot].awaits_vouching();
  if (std::exchange(lines_[slot].awaits_vouching, awaits) != awaits) awaiting_vouching_ += awaits ? 1 : -1;
}

// A new era starts with a push of everything, and an old epoch never comes back.
bool Agent::enter_era(const pb::Push& push) {
  const Era era = decode(push.era());
  if (era == era_) return true;
  if (shuns(era_, era)) return false;
  if (push.since() != 0) {
    contacts_.report_by({});
    return false;
  }
  begin_era(era);
  // At once, since the routes may take several turns, and streams would stop meanwhile.
  for (const pb::Setting& setting : push.settings()) keep(setting, push.term());
  return true;
}

void Agent::begin_era(Era era) {
  era_ = era;
  // That journal is another plant's, or of another life of this one. The replicas have ignored it so far.
  if (const pb::JournalEntry& recalled = journal_.recalled();
      recalled.has_position() && recalled.position().era().lineage() != era.lineage)
    blemishes_.forget_recalled();
  journal_.note_era();
  revision_ = sitting_ = 0;
  set_aside_.clear();
  for (Crosspoint& crosspoint : crosspoints_) crosspoint.forget_revision();
  for (const auto& [key, setting] : std::exchange(settings_, {})) {
    if (watcher_ != nullptr) watcher_->on_setting(key);
  }
}

void Agent::keep(const pb::Setting& setting, std::uint64_t term) {
  SettingPtr& kept = settings_[setting.key()];
  if (kept && kept->revision() >= setting.revision()) return;
  auto copy = std::make_shared<pb::Setting>(setting);
  copy->set_term(term);
  kept = std::move(copy);
  journal_.note_setting(setting.key());
  if (watcher_ != nullptr) watcher_->on_setting(setting.key());
}

}  // namespace fabric
