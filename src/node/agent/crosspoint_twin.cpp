// Where a twin differs from a lone node. The other twin cuts on the named frame whatever happens here, and a
// receiver merges the two. So from that frame on this one must show the new sources, or nothing.
#include "control/timing.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// Less than a salvo waits for a node that is not ready, and than a cue's flows are joined ahead.
constexpr Nanos kAbsentAfter = timing::kArmingWait * 2 / 3;

}  // namespace

// Whether it cuts though it lacks the flow. One that has long brought nothing is absent for the other twin
// too, so both keep what they have, and the take goes on as any that has missed.
bool Crosspoint::leaves_to_twin(std::size_t take, FlowId flow, FrameNumber frame) const {
  if (!spec_.twin || timeline_.takes[take].reschedules > 0) return false;
  const std::int64_t patience = kAbsentAfter / frame_period(spec_.rate) + 1;
  const auto held = std::ranges::find(holds_, whole_flow(flow), &Hold::flow);
  // Frames that a stall has left out were no wait for the flow.
  return (held != holds_.end() && media_.unwritten_from(id_) - held->since < patience) ||
         media_.has_reached(id_, whole_flow(flow), frame - patience);
}

// Whether the take is still to fire, though its frame has passed. Frames that were left to the twin count as
// those that a stall leaves out. And one that was heard of too late is still within the bound of its entry.
bool Crosspoint::joins_twin_late(std::size_t take, FrameNumber next) const {
  const Take& named = timeline_.takes[take];
  if (named.frame >= silent_from_ && !named.late) return true;
  return spec_.twin && named.immediate && named.reschedules == 0 && !named.late &&
         runs_[take].lacking == kNoFlow && !runs_[take].displaced &&
         due_at(spec_, next) - due_at(spec_, named.frame) <= kAbsentAfter;
}

// Whether it heard of a take too late for that, so that the other may have cut. Unless that one says, it
// outputs nothing until the leader does, but no longer than a lease: there may be no leader.
bool Crosspoint::may_trail_twin(FrameNumber frame) const {
  return spec_.twin && std::ranges::any_of(runs_, [&](const TakeProgress& run) {
           return run.state == TakeState::missed && run.heard_too_late &&
                  due_at(spec_, frame) - due_at(spec_, run.missed_at) < timing::kLease;
         });
}

// It counts each take that has fired or will, and that what it plays is what the timeline says.
Crosspoint::Outlook Crosspoint::outlook() const {
  Outlook outlook{.sure = astray() ? 0U : 1U, .last_cut = last_cut_};
  for (std::size_t i = 0; i < timeline_.takes.size(); ++i) {
    const Take& take = timeline_.takes[i];
    const bool is_to_come = i >= runs_.size() || runs_[i].state == TakeState::accepted;
    if (is_to_come ? !take.awaits_pick() && !take.late : !has_missed(runs_[i].state)) ++outlook.sure;
    if (is_to_come && !take.yields) outlook.next_cut = std::min(outlook.next_cut, soonest(take));
    if (!is_to_come && has_missed(runs_[i].state)) outlook.missed = std::min(outlook.missed, take.frame);
  }
  return outlook;
}

// The other has sent that frame without the take, so a cut now would be on a frame that nobody has named.
void Crosspoint::miss_with_twin(FrameNumber missed, FrameNumber next) {
  for (std::size_t i = 0; missed < next && i < runs_.size(); ++i) {
    if (timeline_.takes[i].frame == missed && fires_on(i, next)) miss(i);
  }
}

// No take fires on a frame that is not sent, or the record would have a cut that no receiver saw.
void Crosspoint::set_silent(FrameNumber frame, bool silent) {
  silent_from_ = silent ? std::min(silent_from_, frame) : kNever;
  if (silent) cut_frame_ = kNever;
  if (frame >= follows_from_ || due_at(spec_, follows_from_) - due_at(spec_, frame) > timing::kLeastJump)
    follows_from_ = {};  // or the time has gone back
}

// If it plays only this node's own sources, the other twin is no better off.
bool Crosspoint::may_miss_word() const {
  return std::ranges::any_of(holds_, [&](const Hold& held) { return media_.is_overdue(held.flow) == true; });
}

// The log has settled takes on the other twin's word, which this one never fired. But one that it did fire,
// and that is withdrawn, is put back on a named frame as ever.
void Crosspoint::follow_twin() {
  const auto may_have_aired = [](const TakeProgress& run) { return run.state != TakeState::cancelled; };
  if (!astray() || std::ranges::any_of(dropped_, may_have_aired) ||
      std::ranges::any_of(timeline_.takes, &Take::yields))
    return;
  const Flows flows = expected();
  active_.assign(flows.begin(), flows.end());
  follows_from_ = first_due(spec_, timeline_.cut);  // after a stall, it may have earlier frames to write
}

}  // namespace fabric
