// A node starts on a take that came due while it was down. If its journal lacks the cut, and the take's media
// does not come, it misses as it would have on its frame. But the journal may be an old copy, so the registry
// must also know that there has been no such media since that frame.
#include "node/agent/crosspoint.h"

namespace fabric {

bool Crosspoint::has_trial() const { return std::ranges::any_of(runs_, &TakeProgress::on_trial); }

Flows Crosspoint::route_before_trials() const {
  Flows flows = timeline_.base;
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    if (has_fired(i) && !runs_[i].on_trial) overlay(flows, timeline_.takes[i].flows);
  }
  return flows;
}

void Crosspoint::note_absence(FlowId flow, PlantTime since) {
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    const Take& take = timeline_.takes[i];
    if (runs_[i].on_trial && since < frame_start(std::min(soonest(take), take.place), spec_.rate) &&
        std::ranges::count(own_levels(i), flow, whole_flow) != 0)
      runs_[i].is_disproved = true;
  }
}

// It stands if the earlier sources are missing too, as they are while a whole plant starts.
void Crosspoint::judge_trial(std::size_t take, FrameNumber frame) {
  const auto lacks = [&](FlowId flow) {
    return is_flow(flow) && !media_.complete(id_, whole_flow(flow), frame);
  };
  TakeProgress& run = runs_[take];
  const Flows own = own_levels(take);
  const auto lacking = std::ranges::find_if(own, lacks);
  const bool is_lacking = run.state == TakeState::resumed && lacking != own.end();
  if (is_lacking && due_at(spec_, frame) < due_at(spec_, starts_) + timing::kStarvation) return;
  const Flows before = route_before_trials();
  run.on_trial = false;
  if (!is_lacking || !run.is_disproved || std::ranges::any_of(before, lacks) ||
      !is_flow(before[lacking - own.begin()]))
    return;
  run = {.short_of_media = true, .lacking = *lacking, .starved_since = starts_, .starved_until = frame};
  miss(take);
  const Flows route = expected();
  active_.assign(route.begin(), route.end());
  follow_tags();
}

}  // namespace fabric
