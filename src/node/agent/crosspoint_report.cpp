// What a node says of one destination's takes. Nearly all go as foretold, and cost its report nothing.
#include <fmt/ranges.h>

#include "control/codec.h"
#include "control/digest.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// Whether a take aired every level that it sets, each in place of what the takes before it had set.
bool as_foretold(const Take& take, const Flows& before, const Flows& from, const Flows& to) {
  if (to != take.flows) return false;
  for (std::size_t level = 0; level < to.size(); ++level) {
    if (to[level] != kKeepFlow && (from[level] == kKeepFlow || from[level] != before[level])) return false;
  }
  return true;
}

std::uint64_t mark_of(const Destination& destination, SalvoKey key, const auto& cut) {
  return digest(fmt::format("{} {} {} {} {} {}", key, cut.frame.value, epoch_ns(cut.due),
                            fmt::join(cut.from, ","), fmt::join(cut.to, ","), destination.name));
}

void state_airing(const auto& run, pb::TakeReport& reported) {
  reported.clear_from();
  reported.clear_to();
  append_flows(*reported.mutable_from(), run.from);
  append_flows(*reported.mutable_to(), run.to);
  if (!run.ended_fallback.empty()) reported.set_ended_fallback(run.ended_fallback);
  reported.set_frame(run.frame.value);
  reported.set_due(epoch_ns(run.due));
}

}  // namespace

// A twin may yet take a cut back to follow the other, which reports it anyway.
std::optional<std::uint64_t> Crosspoint::mark_of_cut(std::size_t take) const {
  const TakeProgress& run = runs_[take].recalled ? *runs_[take].recalled : runs_[take];
  if (run.state != TakeState::cut || !run.ended_fallback.empty() || spec_.twin) return std::nullopt;
  return mark_of(spec_, timeline_.takes[take].key, run);
}

// A mark can only confirm a guess, which is that the take cut just as the timeline says.
void Crosspoint::recall_cuts(const std::set<std::uint64_t>& marks) {
  Flows before = timeline_.base;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (!has_fired(i)) continue;
    const Take& take = timeline_.takes[i];
    TakeProgress cut;
    cut.become(TakeState::cut);
    cut.from = cut.to = take.flows;
    for (std::size_t level = 0; level < before.size(); ++level) {
      if (take.flows[level] != kKeepFlow) cut.from[level] = std::exchange(before[level], take.flows[level]);
    }
    cut.frame = take.frame;
    cut.due = due_at(spec_, take.frame);
    if (runs_[i].state == TakeState::resumed && marks.contains(mark_of(spec_, take.key, cut)))
      runs_[i].recalled = std::make_shared<const TakeProgress>(std::move(cut));
  }
}

void Crosspoint::report(pb::Report& report) const {
  const auto leave_open = [&](FrameNumber frame) {
    report.set_decided_through(std::min(report.decided_through(), epoch_ns(due_at(spec_, frame)) - 1));
  };
  Flows before = timeline_.base;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    const TakeProgress& run = runs_[i];
    // One that was wanted again may have cut while a leader, by an older report, gave it another frame.
    // If the time has gone back since a cut, silence would not tell of it.
    const bool plain = run.state == TakeState::cut && run.frame == take.frame &&
                       run.due == due_at(spec_, run.frame) && !take.yields &&
                       (!take.early || take.is_open()) && take.frame < media_.next_frame(id_) &&
                       run.ended_fallback.empty() && as_foretold(take, before, run.from, run.to);
    // The log folds a take that yields only if it changes nothing, whatever it did here.
    // Nor does it know yet where an open one belongs.
    const bool foretells = has_aired(run.state) && !take.yields && !take.is_open();
    for (std::size_t level = 0; run.state != TakeState::skipped && level < before.size(); ++level) {
      // After a take that set a level without airing it, nothing is foretold there.
      if (take.flows[level] != kKeepFlow) before[level] = foretells ? run.to[level] : kKeepFlow;
      // Nor after a repair that put on something else, as one that was rescheduled past a later take does.
      if (take.repair && has_aired(run.state) && run.to[level] != kKeepFlow && run.to[level] != before[level])
        before[level] = kKeepFlow;
    }
    const bool undecided = run.state == TakeState::accepted ||
                           (run.state == TakeState::resumed && (run.frame == kNever || run.on_trial));
    if (undecided) leave_open(take.frame);
    for (const FlowId flow : take.flows) {
      if (run.on_trial && is_flow(flow)) report.add_awaited_flows(whole_flow(flow));
    }
    const PlantTime due = due_at(spec_, take.place);
    const bool is_due_again =
        has_fired(i) && due > due_at(spec_, media_.next_frame(id_)) + timing::kLeastJump;
    // A replica that has yet to apply a take's new frame would read silence as a cut on the old one.
    if (plain || (undecided && take.frame == take.place && !is_due_again)) continue;
    pb::TakeReport& reported = add_report(take.key, undecided ? TakeProgress{} : run, report);
    reported.set_named_by(take.named_by);
    if (is_due_again) reported.set_due_again(epoch_ns(due));
    const bool has_resumed = run.state == TakeState::resumed && !undecided;
    if (has_resumed && run.recalled) {
      // It still says that it resumed, since a salvo that is being stopped waits for its other parts on that.
      state_airing(*run.recalled, reported);
    } else if (has_resumed && lost_a_take_) {
      append_flows(*reported.mutable_from(), Flows(before.size(), kKeepFlow));
    }
    if (run.state == TakeState::missed && run.short_of_media) reported.set_starved(starved(i).count());
    if (run.state == TakeState::missed) explain_miss(i, *reported.mutable_miss());
  }
  if (runs_.size() < timeline_.takes.size()) leave_open(timeline_.takes[runs_.size()].place);
  for (std::size_t i = 0; i < dropped_.size(); ++i) {
    if (dropped_[i].state != TakeState::cancelled)
      add_report(timeline_.withdrawn[i].key, dropped_[i], report);
  }
  if (std::ranges::count(runs_, TakeState::missed, &TakeProgress::state) == 0 && needs_new_frame()) {
    pb::Stray& stray = *report.add_strays();
    stray.set_destination(id_);
    stray.set_revision(timeline_.revision);
  }
}

void Crosspoint::explain_miss(std::size_t take, pb::Miss& miss) const {
  const TakeProgress& run = runs_[take];
  const PlantTime due = due_at(spec_, timeline_.takes[take].frame);
  const auto blame = [&](pb::Miss::Step step, Nanos by) {
    miss.set_step(step);
    miss.set_by(by.count());
  };
  miss.set_due(epoch_ns(due));
  if (run.short_of_media || (run.lacking != kNoFlow && !run.displaced)) {
    miss.set_step(pb::Miss::MEDIA);
    miss.set_flow(whole_flow(run.lacking));
  } else if (run.displaced) {
    miss.set_step(pb::Miss::DISPLACED);
  } else if (run.heard_too_late && run.named_at >= due) {
    blame(pb::Miss::ENTRY, run.named_at - due);
  } else if (run.heard_too_late) {
    blame(pb::Miss::HINT, run.named_at - (due - media_.write_ahead()));
  } else if (timeline_.takes[take].late) {
    miss.set_step(pb::Miss::VOUCHING);
  } else {
    blame(pb::Miss::PLAYOUT, due_at(spec_, run.missed_at) - due);
  }
}

pb::TakeReport& Crosspoint::add_report(SalvoKey key, const TakeProgress& run, pb::Report& report) const {
  pb::TakeReport& reported = *report.add_takes();
  reported.set_destination(id_);
  reported.set_key(key);
  reported.set_state(static_cast<std::uint32_t>(run.state));
  if (run.state == TakeState::skipped) append_flows(*reported.mutable_from(), run.from);
  if (run.held_frame && (has_aired(run.state) || is_one_of(run.state, {TakeState::unknown, TakeState::lost})))
    reported.set_held_frame(run.held_frame->value);
  if (has_aired(run.state)) state_airing(run, reported);
  return reported;
}

}  // namespace fabric
