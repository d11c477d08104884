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

// Whether it cuts on its next frame, having heard of the take's own too late. That is still within the bound
// of the take's entry.
bool Crosspoint::joins_twin_late(std::size_t take, FrameNumber next) const {
  const Take& named = timeline_.takes[take];
  return spec_.twin && named.immediate && named.reschedules == 0 && !named.late &&
         runs_[take].lacking == kNoFlow && !runs_[take].displaced &&
         due_at(spec_, next) - due_at(spec_, named.frame) <= kAbsentAfter;
}

// Whether it heard of a take too late for that, so that the other may have cut. It outputs nothing until the
// leader says, but no longer than a lease: there may be no leader.
bool Crosspoint::may_trail_twin(FrameNumber frame) const {
  return spec_.twin && std::ranges::any_of(runs_, [&](const TakeProgress& run) {
           return run.state == TakeState::missed && run.heard_too_late &&
                  due_at(spec_, frame) - due_at(spec_, run.missed_at) < timing::kLease;
         });
}

// Asked of a frame that a take may be given. A pick comes the same way as the media, so while none of that
// comes in time, the other twin may have heard what this one has not. If only some is overdue, its source is
// late instead.
bool Crosspoint::may_miss_pick() const {
  const auto count = [&](bool overdue) {
    return std::ranges::count(holds_, overdue,
                              [&](const Hold& held) { return media_.is_overdue(held.flow); });
  };
  return spec_.twin && count(true) > 0 && count(false) == 0;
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
}

}  // namespace fabric
