// An agent's state, for the process that takes over. The registry goes on hearing one run of the node.
#include "control/codec.h"
#include "control/hand_over_state.pb.h"
#include "node/agent/agent.h"

namespace fabric {

void Crosspoint::write_hand_over(pb::OutputHandOver& out) const {
  const auto add = [](const TakeProgress& run, pb::TakeProgressHandOver& to) {
    to.set_state(static_cast<std::uint32_t>(run.state));
    to.set_short_of_media(run.short_of_media);
    to.set_lacking(encode_flow(run.lacking));
    if (run.starved_since) to.set_starved_since(run.starved_since->value);
    to.set_named_at(epoch_ns(run.named_at));
    to.set_heard_too_late(run.heard_too_late);
    to.set_displaced(run.displaced);
    to.set_missed_at(run.missed_at.value);
    append_flows(*to.mutable_from(), run.from);
    append_flows(*to.mutable_to(), run.to);
    to.set_ended_fallback(run.ended_fallback);
    to.set_frame(run.frame.value);
    to.set_due(epoch_ns(run.due));
    if (run.held_frame) to.set_held_frame(run.held_frame->value);
  };
  encode(id_, timeline_, *out.mutable_timeline());
  for (std::size_t i = 0; i < timeline_.takes.size(); ++i)
    out.mutable_timeline()->mutable_takes(static_cast<int>(i))->set_late(timeline_.takes[i].late);
  for (const TakeProgress& run : runs_) add(run, *out.add_runs());
  for (const TakeProgress& run : dropped_) add(run, *out.add_dropped());
  append_flows(*out.mutable_active(), active_);
  encode(active_tags_, *out.mutable_active_tags());
  out.set_started(started_.value);
  out.set_starts(starts_.value);
  out.set_lost_a_take(lost_a_take_);
}

// It keeps its hints, having heard the same ones.
void Crosspoint::inherit(const pb::OutputHandOver& old) {
  const auto read = [](const pb::TakeProgressHandOver& from) {
    TakeProgress run;
    run.state = static_cast<TakeState>(from.state());
    run.short_of_media = from.short_of_media();
    run.lacking = decode_flow(from.lacking());
    if (from.has_starved_since()) run.starved_since = FrameNumber{from.starved_since()};
    run.named_at = decode_time(from.named_at());
    run.heard_too_late = from.heard_too_late();
    run.displaced = from.displaced();
    run.missed_at = {from.missed_at()};
    run.from = decode_flows(from.from());
    run.to = decode_flows(from.to());
    run.ended_fallback = from.ended_fallback();
    run.frame = {from.frame()};
    run.due = decode_time(from.due());
    if (from.has_held_frame()) run.held_frame = FrameNumber{from.held_frame()};
    return run;
  };
  timeline_ = decode(old.timeline());
  runs_.clear();
  std::ranges::transform(old.runs(), std::back_inserter(runs_), read);
  dropped_.clear();
  std::ranges::transform(old.dropped(), std::back_inserter(dropped_), read);
  const Flows active = decode_flows(old.active());
  active_.assign(active.begin(), active.end());
  active_tags_ = decode(old.active_tags());
  cut_frame_ = kNever;
  started_ = {old.started()};
  starts_ = {old.starts()};
  lost_a_take_ = old.lost_a_take();
  awaits_vouching_ = std::ranges::any_of(timeline_.takes, &Take::late);
}

void LostFrames::write_hand_over(pb::HandOverState& out) const {
  for (const auto& [destination, record] : records_) {
    pb::LossHandOver& loss = *out.add_losses();
    loss.set_destination(destination);
    loss.set_mark(static_cast<std::uint32_t>(record.mark));
    loss.set_level(record.level);
    for (const LostSpan& run : record.runs) {
      pb::LossHandOver::LostSpan& to = *loss.add_runs();
      to.set_first(run.first.value);
      to.set_end(run.end.value);
      to.set_late(run.late);
    }
  }
}

void LostFrames::inherit(const pb::HandOverState& old) {
  records_.clear();
  for (const pb::LossHandOver& loss : old.losses()) {
    Record& record = records_[loss.destination()];
    record.mark = static_cast<Mark>(loss.mark());
    record.level = loss.level();
    for (const pb::LossHandOver::LostSpan& run : loss.runs())
      record.runs.push_back({{run.first()}, {run.end()}, run.late()});
  }
}

void Blemishes::write_hand_over(pb::HandOverState& out) const {
  for (std::size_t place = 0; place < journal_.size(); ++place)
    *(journal_.age_at(place) == Age::recalled ? out.add_recalled() : out.add_blemishes()) =
        journal_.at(place);
  for (const auto& [destination, record] : records_) {
    for (const LostRun& run : record.held_back) *out.add_blemishes() = encoded(destination, run);
    if (record.run.frames > 0) *out.add_blemishes() = encoded(destination, record.run);
  }
  out.set_set_backs(set_backs_);
}

void Blemishes::inherit(const pb::HandOverState& old) {
  records_.clear();
  journal_.clear();
  for (const pb::Blemish& run : old.recalled()) recall(run);
  set_backs_ = old.set_backs();
  surveyed_ = {};
  std::map<DestinationId, const pb::Blemish*> latest;
  for (const pb::Blemish& run : old.blemishes()) latest[run.destination()] = &run;
  for (const pb::Blemish& run : old.blemishes()) {
    if (&run == latest[run.destination()] && run.frames() > 0 && !run.cleared() && !run.has_removed()) {
      records_[run.destination()].run = decoded(run);
    } else {
      journal_.add(run, Age::held_back);
    }
  }
}

void Agent::write_hand_over(LocalTime now, pb::HandOverState& out, Revision settings_after) const {
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) {
    const Line& line = lines_[slot];
    pb::OutputHandOver& output = *out.add_outputs();
    crosspoints_[slot].write_hand_over(output);
    if (line.has_changeover) changeovers_.at(crosspoints_[slot].id()).write_hand_over(output);
    output.set_next_frame(media_.next_frame(crosspoints_[slot].id()).value);
    output.set_last_frame(line.last_frame.value);
    output.set_mark(static_cast<std::uint32_t>(line.mark));
    output.set_marked_level(line.marked_level);
    output.set_alignment(static_cast<std::uint32_t>(line.alignment));
    output.set_within_us(line.within_us);
    output.set_has_played(line.has_played);
    output.set_frames_lost(reported_[slot].frames_lost);
  }
  encode(era_, *out.mutable_era());
  out.set_revision(set_aside_.empty() ? revision_ : understood_.first);
  out.set_sitting(set_aside_.empty() ? sitting_ : understood_.second);
  out.set_asked_epoch(asked_epoch_);
  headings_.write(crosspoints_, settings_, *out.mutable_salvos());
  new_frames_.write(*out.mutable_new_frames());
  out.set_settings_after(settings_after);
  for (const auto& [key, setting] : settings_) {
    out.set_settings_sum(out.settings_sum() + setting->revision());
    if (settings_after == 0 || setting->revision() > settings_after) *out.add_settings() = *setting;
  }
  SteadyClock steady = contacts_.clock();
  steady.advance(now);
  steady.issue(*out.mutable_steady());
  out.set_report_number(report_number_);
  blemishes_.write_hand_over(out);
  lost_frames_.write_hand_over(out);
}

bool Agent::lacks_settings_of(const pb::HandOverState& old) const {
  Revision sum = 0;
  for (const auto& [key, setting] : settings_) sum += setting->revision();
  return old.settings_after() != 0 && sum != old.settings_sum();
}

std::optional<DestinationId> Agent::plays_worse_than(const pb::HandOverState& old) const {
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) {
    const pb::OutputHandOver& output = old.outputs(static_cast<int>(slot));
    const DestinationId id = crosspoints_[slot].id();
    const bool falls_further =
        lines_[slot].has_changeover && changeovers_.at(id).standin().rank > output.standin().rank();
    if ((lines_[slot].mark != Mark::none || falls_further) && output.mark() == 0) return id;
  }
  return std::nullopt;
}

void Agent::inherit(LocalTime now, const pb::HandOverState& old) {
  contacts_.carry_on(SteadyClock(old.steady(), now));
  if (decode(old.era()) != era_) begin_era(decode(old.era()));
  revision_ = old.revision();
  if (revision_ > 0 && clock_.locked()) dated_ = clock_.founded();
  set_aside_.clear();
  open_.forget();
  pushes_.begin_again();  // what it has taken in of one is about to be overwritten
  sitting_ = old.sitting();
  for (const pb::Setting& setting : old.settings()) keep(setting, setting.term());
  asked_epoch_ = std::max(asked_epoch_, old.asked_epoch());
  headings_.note(old.salvos());
  new_frames_.note(old.new_frames());
  report_number_ = old.report_number();
  blemishes_.inherit(old);
  lost_frames_.inherit(old);
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) {
    const pb::OutputHandOver& output = old.outputs(static_cast<int>(slot));
    crosspoints_[slot].inherit(output);
    open_.note({}, crosspoints_[slot], 0, {});
    Line& line = lines_[slot];
    if (line.has_changeover) changeovers_.at(crosspoints_[slot].id()).inherit(output);
    line.last_frame = {output.last_frame()};
    line.mark = static_cast<Mark>(output.mark());
    line.marked_level = output.marked_level();
    line.alignment = static_cast<Alignment>(output.alignment());
    line.within_us = output.within_us();
    line.has_played = output.has_played();
    reported_[slot].frames_lost = output.frames_lost();  // what this process marked off air was no loss
    reported_[slot].changed = report_number_ + 1;        // the replicas hold the old process's observations
    refresh(slot);
    journal_.note_timeline(crosspoints_[slot].id());
    journal_.note_cuts(plant_->destinations[crosspoints_[slot].id()], crosspoints_[slot]);
  }
}

}  // namespace fabric
