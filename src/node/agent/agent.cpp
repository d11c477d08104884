#include "node/agent/agent.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {

Agent::Agent(const Plant& plant, ProcessId self, Io& io, const Clock& clock, MediaAccess& media,
             LocalTime now)
    : plant_(&plant),
      self_(self),
      clock_(clock),
      media_(media),
      io_(io),
      channel_(io, plant),
      contacts_(plant, self, io.random(), timing::kReportPeriod, now),
      activations_(channel_, contacts_, io.random() / 2) {
  set_destinations();
  follow_fallbacks();
}

void Agent::follow_offsets() {
  for (Crosspoint& crosspoint : crosspoints_) {
    const Destination& spec = plant_->destinations[crosspoint.id()];
    if (!spec.removed) crosspoint.follow_offset(spec, plant_->edition.made);
  }
  follow_fallbacks();
}

void Agent::follow_fallbacks() {
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) {
    const DestinationId id = crosspoints_[slot].id();
    const Destination& spec = plant_->destinations[id];
    lines_[slot].has_changeover = !spec.fallbacks.empty();
    lines_[slot].on_fallback = false;
    if (spec.fallbacks.empty()) continue;
    Changeover& changeover = changeovers_.try_emplace(id, id, spec, media_).first->second;
    if (lines_[slot].route != nullptr) changeover.join();
  }
}

void Agent::take_edition(LocalTime now, const Plant& plant) {
  refresh_put_off();
  for (std::size_t slot = 0; slot < crosspoints_.size(); ++slot) {
    if (!plant.destinations[crosspoints_[slot].id()].removed) continue;
    note_removal(now, slot);
    crosspoints_[slot].release_all();
    needing_new_frame_ -= lines_[slot].needs_new_frame ? 1 : 0;
    awaiting_vouching_ -= lines_[slot].awaits_vouching ? 1 : 0;
  }
  for (auto& [id, changeover] : changeovers_) changeover.follow(plant.destinations[id]);
  std::erase_if(changeovers_,
                [&](const auto& each) { return plant.destinations[each.first].fallbacks.empty(); });
  phases_.forget_flows();
  arrivals_.forget_flows();
  armed_.forget();
  open_.forget_removed(plant);
  plant_ = &plant;
  channel_.take_edition(plant);
  contacts_.take_edition(plant);
  blemishes_.take_edition(plant);
  set_destinations();
  ask_again();
}

// Those that it had already move to their new slots.
void Agent::set_destinations() {
  const std::vector<DestinationId>& destinations = plant_->processes[self_].destinations;
  const std::vector<Line> lines = std::exchange(lines_, std::vector<Line>(destinations.size()));
  std::vector<Reported> reported = std::exchange(reported_, std::vector<Reported>(destinations.size()));
  std::vector<Crosspoint> crosspoints = std::exchange(crosspoints_, {});
  const std::size_t known = slots_.size();
  slots_.resize(plant_->destinations.size());
  crosspoints_.reserve(destinations.size());
  for (DestinationId id : destinations) {
    const std::size_t slot = crosspoints_.size();
    const std::size_t was = std::exchange(slots_[id], slot);
    if (id >= known) {
      crosspoints_.emplace_back(id, plant_->destinations[id], media_, takes_);
      lines_[slot].has_twin = plant_->destinations[id].twin.has_value();
      continue;
    }
    lines_[slot] = lines[was];
    lines_[slot].route = crosspoints_.emplace_back(std::move(crosspoints[was])).active();
    reported_[slot] = std::move(reported[was]);
  }
  twins_.take_edition(*plant_);
}

RouteChoice Agent::choose(DestinationId destination, FrameNumber frame, bool last_chance) {
  const std::uint32_t slot = slots_[destination];
  Line& line = lines_[slot];
  if (line.has_twin) {
    // The other twin may be on a later edition.
    const Crosspoint::Outlook* other = twins_.take_lead(destination, frame);
    if (other != nullptr && is_sound(destination, other->route) &&
        crosspoints_[slot].follow(era_.epoch, *other, frame)) {
      twins_.note(era_.epoch, crosspoints_[slot]);
      refresh_later(slot);
    }
    return twins_.choose(crosspoints_[slot], frame, frame >= line.attention, last_chance);
  }
  if (frame < line.attention && !line.has_changeover) [[likely]] {
    return {line.route};
  }
  RouteChoice choice =
      frame < line.attention ? RouteChoice{line.route} : crosspoints_[slot].choose(frame, last_chance);
  if (line.has_changeover)
    choice = changeovers_.at(destination).choose(crosspoints_[slot], choice, frame, last_chance);
  line.on_fallback = choice.fallback != 0;
  return choice;
}

bool Agent::awaits_take(DestinationId destination, FrameNumber frame) {
  const std::uint32_t slot = slots_[destination];
  return frame >= lines_[slot].attention && crosspoints_[slot].awaits_take(frame);
}

bool Agent::lacks_media(DestinationId destination, FrameNumber frame) {
  const std::uint32_t slot = slots_[destination];
  return frame >= lines_[slot].attention && crosspoints_[slot].lacks_media(frame);
}

void Agent::played(LocalTime now, const OutputFrame& frame) {
  if (const SteadyTime at = contacts_.clock().at(now); std::exchange(played_at_, at) != at)
    late_before_ = clock_.plant_time(now) - timing::kLateFrame;
  const std::uint32_t slot = slots_[frame.destination];
  Line& line = lines_[slot];
  line.alignment = frame.alignment;
  line.within_us = std::chrono::ceil<std::chrono::microseconds>(frame.within).count();
  const Mark before = std::exchange(line.mark, Mark::none);
  for (std::size_t level = frame.levels.size(); level-- > 0;) {
    if (frame.levels[level].mark <= Mark::unrouted) continue;
    line.mark = frame.levels[level].mark;
    line.marked_level = level;
  }
  const bool late = frame.due < late_before_;
  std::string_view ended_fallback;
  if (line.has_changeover) [[unlikely]] {
    Changeover& changeover = changeovers_.at(frame.destination);
    if (const std::size_t was = changeover.standin().rank; was != 0 && frame.fallback == 0)
      ended_fallback = fallback_name(*plant_, plant_->destinations[frame.destination].fallbacks[was - 1]);
    changeover.played(frame);
  }
  if (before != Mark::none || !ended_fallback.empty()) [[unlikely]] {
    if (line.mark == Mark::none && frame.fallback == 0) blemishes_.note_clear(frame);
  }
  if (late || line.mark != Mark::none || frame.frame != line.last_frame + 1 || frame.fallback != 0)
      [[unlikely]] {
    note_losses(line, frame, late);
  }
  line.last_frame = frame.frame;
  if (frame.frame >= line.attention) [[unlikely]] {
    const std::uint64_t fired = takes_.fired;
    crosspoints_[slot].played(frame.frame, ended_fallback);
    if (takes_.fired != fired) contacts_.report_cut_by(rested_at_);
    refresh_later(slot);  // later, since playout may still be using what this would release
  }
  if (line.has_played) [[likely]] {
    return;
  }
  if (before == Mark::no_routes_yet && line.mark != Mark::no_routes_yet) blemishes_.note_start(frame);
  line.has_played = line.mark == Mark::none;
  for (std::size_t level = 0; level < frame.levels.size(); ++level) {
    if (frame.levels[level].mark <= Mark::unrouted) crosspoints_[slot].note_unmarked(level);
  }
}

void Agent::on_control(LocalTime now, ProcessId from, std::string_view message) {
  Pooled<pb::Control> control;
  if (!control.parse(message) || std::ranges::count(plant_->replicas, from) == 0) {
    ++malformed_;
  } else if (control->has_ask_holdings() && channel_.same_origin(*control)) {
    send_holdings(from, control->ask_holdings());
  } else if (control->has_edition() && channel_.same_origin(*control)) {
    if (on_edition) on_edition(control->edition());
  } else if (!channel_.same_origin(*control) || !channel_.same_plant(*control)) {
    ++other_plant_;
  } else if (control->has_grant()) {
    on_grant(now, from, control->grant());
  } else if (control->has_answer()) {
    activations_.on_answer(control->answer());
  } else if (control->has_probe()) {
    hurry_report({});
  } else if (control->has_head_start()) {
    if (on_head_start) on_head_start(now, control->head_start());
  } else if (control->has_hint() && dated_) {
    on_hint(clock_.plant_time(now), from, control->hint());
  } else if (control->has_pick() && dated_ && era_.epoch >= asked_epoch_) {
    open_.on_pick(control->pick());
    hold_picks(clock_.plant_time(now));
  } else if (control->has_push() && dated_) {
    pushes_.add(from, control->push());
    take_in_pushes(now);
  }
}

void Agent::time_fetches(LocalTime now, bool after_backfill) {
  if (clock_.locked() && arrivals_.look(clock_.plant_time(now), after_backfill)) report_misses();
}

bool Agent::is_mine(DestinationId destination) const {
  return destination < slots_.size() && plant_->destinations[destination].plays_on(self_);
}

// Formats are left to playout, which marks a level that its flow does not fit, as a first route may not.
bool Agent::is_sound(DestinationId destination, const Flows& flows) const {
  return std::ranges::equal(flows, plant_->destinations[destination].levels,
                            [&](FlowId flow, const Level& level) {
                              if (!is_flow(flow)) return true;
                              return plant_->has_flow(flow) && !plant_->flows[flow].removed &&
                                     plant_->flows[flow].format.essence == level.format.essence;
                            });
}

void Agent::on_hint(PlantTime now, ProcessId from, const pb::Hint& hint) {
  for (const DestinationId destination : hint.revoked()) {
    if (is_mine(destination) && crosspoints_[slots_[destination]].revoke_hint(hint.key()))
      refresh(slots_[destination]);
  }
  const PlantTime not_before = decode_time(hint.not_before());
  // One that left a frozen replica only when that woke is for a take that has long been decided.
  const bool has_expired = hint.round() == 0 && now > not_before + timing::kHintLife;
  if (hint.destinations().empty() || has_expired) return;
  const bool first_notice = arrivals_.on_hint(now, hint.key());
  if (hint.round() != 0) armed_.begin(now, from, hint);
  std::span<const std::uint32_t> rest(hint.flows().data(), hint.flows_size());
  for (DestinationId destination : hint.destinations()) {
    if (!is_mine(destination) || plant_->destinations[destination].levels.size() > rest.size()) {
      ++malformed_;
      return;
    }
    Flows flows = decode_flows(rest.first(plant_->destinations[destination].levels.size()));
    rest = rest.subspan(flows.size());
    if (!is_sound(destination, flows)) continue;  // the leader will reject this route
    phases_.on_hint(now, hint.key(), destination, flows,
                    first_due(plant_->destinations[destination], not_before));
    crosspoints_[slots_[destination]].hint(hint.key(), flows, now, not_before, decode_time(hint.overdue()),
                                           hint.round() != 0);
    work_ += kWorkForATake * crosspoint(destination).in_sight();
    if (work_ < kWorkInATurn) {
      refresh(slots_[destination]);
    } else {
      lines_[slots_[destination]].attention = {};
      refresh_later(slots_[destination]);
    }
    if (hint.round() != 0) armed_.await(destination, plant_->destinations[destination], flows);
    if (first_notice)
      arrivals_.await(destination, flows, first_due(plant_->destinations[destination], not_before));
  }
}

// Loans follow one replica, since the others may be a little ahead or behind.
void Agent::on_grant(LocalTime now, ProcessId from, const pb::Grant& grant) {
  // Frames that have been output so far may then be of any age.
  if (contacts_.shows_lost_time(now, from, grant)) {
    for (std::size_t slot = 0; slot < reported_.size(); ++slot) {
      reported_[slot].last_frame = lines_[slot].last_frame;
      reported_[slot].advanced = {};
    }
  }
  contacts_.on_grant(now, from, grant);
  if (grant.lease() && grant.leaders_date() && clock_.locked() &&
      contacts_.is_of_one_date(now, grant, clock_.plant_time(now)))
    dated_ = clock_.founded();
  blemishes_.on_grant(from, grant);
  if (!grant.absent_for().empty() && clock_.locked()) note_absences(clock_.plant_time(now), grant);
  if (const pb::JournalEntry& recalled = journal_.recalled();
      grant.lacks_journaled() && recalled.has_position()) {
    if (grant.epoch() > recalled.position().era().epoch()) {
      // A recovered registry may have kept a cancel or lock for a cue in the journal. So the node only stands
      // where it stood, to have the journal adopted as its holdings, and starts on what is then pushed.
      era_ = decode(recalled.position().era());
      revision_ = recalled.position().revision();
      sitting_ = recalled.position().sitting();
      for (const pb::Setting& setting : recalled.settings()) keep(setting, setting.term());
      hurry_report({});
    } else {
      resume_from_journal(now, grant);
    }
  }
  if (grant.lease()) nothing_stored_ = grant.nothing_stored();
  Together together;
  for (const auto& each : grant.lent_together())
    together.emplace_back(decode_time(each.from()), std::vector(each.flows().begin(), each.flows().end()));
  Groups groups;
  for (const auto& each : grant.others_groups()) groups.emplace_back(each.group(), each.flow());
  if (!grant.lease() || (std::ranges::equal(lent_, grant.lent()) && std::ranges::equal(busy_, grant.busy()) &&
                         together == lent_together_ && groups == others_groups_))
    return;
  const Contacts::Replica* lessor = contacts_.lessor(now);
  if (lessor == nullptr || lessor->id != from) return;
  lent_.assign(grant.lent().begin(), grant.lent().end());
  busy_.assign(grant.busy().begin(), grant.busy().end());
  lent_together_ = std::move(together);
  others_groups_ = std::move(groups);
  if (watcher_ != nullptr) watcher_->on_loans();
}

void Agent::note_absences(PlantTime now, const pb::Grant& grant) {
  for (const auto& [flow, nanos] : grant.absent_for()) {
    const Nanos time = std::clamp<Nanos>(Nanos{nanos}, 0s, 24h * 365);
    for (Crosspoint& crosspoint : crosspoints_) crosspoint.note_absence(flow, now - time);
    for (auto& [id, changeover] : changeovers_) {
      if (const Route* route = active(id)) changeover.note_absence(*route, flow, time);
    }
  }
}

void Agent::hold_picks(PlantTime now) {
  for (const auto& [destination, key, time] : open_.take_picks()) {
    crosspoints_[slots_[destination]].pick(key, time, now);
    refresh(slots_[destination]);
  }
}

void Agent::refresh_later(std::uint32_t slot) {
  if (!std::exchange(lines_[slot].put_off, true)) to_refresh_.push_back(slot);
}

void Agent::refresh_put_off() {
  for (const std::uint32_t slot : to_refresh_) {
    lines_[slot].put_off = false;
    refresh(slot);
    journal_.note_cuts(plant_->destinations[crosspoints_[slot].id()], crosspoints_[slot]);
  }
  to_refresh_.clear();
}

void Agent::refresh(std::size_t slot) {
  Crosspoint& crosspoint = crosspoints_[slot];
  Line& line = lines_[slot];
  crosspoint.adjust_holds();
  // So that it soon learns whether its first route is dead.
  if (line.has_changeover && line.route == nullptr && crosspoint.active() != nullptr) hurry_report({});
  line.route = crosspoint.active();
  if (line.has_changeover && line.route != nullptr) changeovers_.at(crosspoint.id()).join();
  line.attention = crosspoint.attention();
  follow_vouching(slot);
  if (line.has_twin) twins_.note(era_.epoch, crosspoint);
  if (watcher_ != nullptr) watcher_->on_takes(crosspoint.id());
  if (line.needs_new_frame == crosspoint.needs_new_frame()) return;
  line.needs_new_frame = !line.needs_new_frame;
  if (line.needs_new_frame) {
    ++needing_new_frame_;
    report_misses();
  } else {
    --needing_new_frame_;
  }
}

// Misses come when the plant is busiest, so their reports must not add much to its load.
void Agent::report_misses() {
  missed_at_ = contacts_.clock().now();
  hurry_report(reported_at_ + timing::kMissRepeat / 2);
}

void Agent::hurry_report(SteadyTime time) { contacts_.report_by(std::max(time, rested_at_)); }

LocalTime Agent::poll(LocalTime now) {
  blemishes_.set_strain(media_.own_strain());
  refresh_put_off();
  take_in_pushes(now);
  work_ = 0;
  if (clock_.locked()) armed_.poll(clock_.plant_time(now));
  Nanos rest = timing::kReportPeriod;
  // What it has told a later epoch that it holds must stay true, and it speaks only for all its destinations.
  if (clock_.locked() && era_.epoch >= asked_epoch_) {
    rest = open_.poll(clock_.plant_time(now), set_aside_.empty() ? revision_ : understood_.first);
    hold_picks(clock_.plant_time(now));
  }
  if (clock_.locked()) rest = std::min(rest, twins_.poll(clock_.plant_time(now)));
  activations_.expire(now);
  if (!locked_ && clock_.locked()) {
    locked_ = true;
    contacts_.report_by({});
  }

  if (clock_.locked()) phases_.poll(clock_.plant_time(now));
  const LocalTime next = std::min(send_reports(now), now + rest);
  journal_.poll(contacts_.clock().now(),
                [this](auto& changes, auto& entry) { return fill_journal(changes, entry); });
  return pushes_.empty() ? next : now;
}

void Agent::submit(LocalTime now, const SalvoRequest& request, SalvoCallback done) {
  pb::Request message;
  encode(request, message);
  activations_.send(now, std::move(message), std::move(done));
}

void Agent::cancel(LocalTime now, const SalvoRequest& request, SalvoCallback done) {
  pb::Request message;
  encode(request, message);
  message.set_cancel(true);
  activations_.send(now, std::move(message), std::move(done));
}

void Agent::count(const CounterSink& sink) const {
  sink("takes_fired", takes_.fired);
  sink("takes_missed", takes_.missed);
  sink("hints_expired", takes_.hints_expired);
  sink("control_malformed", malformed_);
  sink("control_from_other_plant", other_plant_);
  contacts_.users()->count(sink);
}

}  // namespace fabric
