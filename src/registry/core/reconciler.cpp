#include "registry/core/reconciler.h"

#include <fmt/format.h>

#include "control/switching.h"
#include "control/timing.h"
#include "registry/core/set_aside_takes.h"

namespace fabric::registry {

SteadyTime Reconciler::poll() {
  stranded_.follow_time();
  if (!leader_.active()) {
    rescheduler_.forget();
    withdrawer_.forget();
    stranded_.forget();
    adopter_.forget();
    reports_.hearsay().forget();
    news_ = true;
    return SteadyTime::max();
  }
  stops_.begin_poll();
  const auto is_waiting = [&] {
    return rescheduler_.is_waiting() || withdrawer_.is_waiting() || adopter_.is_waiting();
  };
  if (std::exchange(news_, false) || is_waiting()) {
    withdrawer_.close_takes();  // first, since it finds the salvos that must get no new frame
    rescheduler_.reschedule_misses();
    fail_takes_set_aside(context_, reports_, amendments_);
    withdrawer_.confirm_cancels([this] { on_news(); });
    repair();
    adopter_.adopt();
  }
  stranded_.look_for_stranded();
  const SteadyTime next = settler_.poll();
  return is_waiting() ? std::min(next, context_.steady() + NodeReports::kProbeRepeat) : next;
}

// A take that cut on a pick which the log lacked may stand behind one that played after it. The node then
// seems astray, but it is the log that is wrong. Returns whether that is being mended.
bool Reconciler::reorders(DestinationId id) {
  for (const Take& take : context_.state.timeline(id).takes) {
    const pb::TakeReport* report = reports_.of(id, take).report;
    if (report == nullptr || !report->has_held_frame() || decode_frame(report->held_frame()) >= take.place)
      continue;
    if (amendments_.has(take.key)) return true;
    pb::Entry entry;
    pb::AmendEntry& amend = *entry.mutable_amend();
    amend.set_key(take.key);
    amend.mutable_picked();
    amend.set_brought_forward(true);
    amend.add_rescheduled(id);
    amend.add_frames(report->held_frame());
    amend.add_causes("its node had picked a frame, and was not heard");
    amend.add_cause_of(0);
    amendments_.propose(entry);
    return true;
  }
  return false;
}

// A repair puts back a destination that fired a withdrawn take. It is a salvo of the registry's own, so it
// names a frame and is on record like any other.
void Reconciler::repair() {
  if (repairing_) return;
  std::vector<DestinationId> destinations;
  for (const auto& [node, said] : context_.evidence.takes().troubled()) {
    for (const pb::Stray& stray : said->strays) {
      const DestinationId id = stray.destination();
      if (reports_.is_current(node) && stray.revision() == context_.state.timeline(id).revision &&
          !reorders(id))
        destinations.push_back(id);
    }
    // A twin has missed a take that is settled, since the other cut. The repair brings it the timeline.
    for (const auto& [which, report] : said->takes) {
      const Timeline& timeline = context_.state.timeline(which.first);
      if (context_.plant.destinations[which.first].twin &&
          has_missed(static_cast<TakeState>(report.state())) && reports_.is_current(node) &&
          said->revision >= timeline.revision &&
          std::ranges::count(timeline.takes, which.second, &Take::key) == 0)
        destinations.push_back(which.first);
    }
  }
  if (destinations.empty()) return;
  std::ranges::sort(destinations);
  destinations.erase(std::unique(destinations.begin(), destinations.end()), destinations.end());

  SalvoRequest request{
      .id = fmt::format("put-back-{:016x}", context_.io.random()), .force = true, .who = "registry"};
  const Rate house = context_.plant.house_rate;
  const FrameNumber frame = frame_at(frames_.earliest(destinations) + timing::kRepairLead, house) + 1;
  const PlantTime time = frame_start(frame, house);
  request.frame = frame;
  Plan plan{.result = {.id = request.id,
                       .outcome = Outcome::accepted,
                       .frame = frame,
                       .time = time,
                       .who = request.who,
                       .asked = context_.time()},
            .reach_by = time - kWriteAhead};
  for (DestinationId id : destinations) {
    const Destination& destination = context_.plant.destinations[id];
    request.routes.push_back({id, Route(destination.levels.size(), kKeepFlow)});
    plan.result.routes.push_back({.destination = id, .frame = first_due(destination, time)});
  }
  repairing_ = true;
  leader_.propose_salvo({std::make_shared<const SalvoRequest>(std::move(request))}, std::move(plan), true,
                        [this] { repairing_ = false; });
}

}  // namespace fabric::registry
