// What became of each route of a salvo, by the log and by what its node has reported since.
#include "registry/evidence/status.h"
#include "registry/state/as_run.h"

namespace fabric {

const Take* StatusSnapshot::find_take(const registry::Record& salvo, const RouteResult& route) const {
  if (!is_pending(route.state) || route.destination >= contents_.timelines.size()) return nullptr;
  return contents_.timelines[route.destination]->find(salvo.entry, route.frame);
}

registry::ReportedTake StatusSnapshot::reported_on(DestinationId destination, const Take& take) const {
  // A node that has later entries than this replica says nothing of the takes that those have ended.
  for (const ProcessId node : plant_.destinations[destination].nodes()) {
    if (contents_.latest[node].revision > contents_.revision) return {};
  }
  const registry::ReportedTake reported = contents_.takes.of(plant_, contents_.era, destination, take);
  // What became of one that yields depends on how those before it end, which the log works out.
  if (take.yields) return {};
  // Until the log says that it never played, it is wanted again if the later take turns out to be cancelled.
  return is_over(reported.state) && !has_aired(reported.state) ? registry::ReportedTake{TakeState::overtaken}
                                                               : reported;
}

RouteResult StatusSnapshot::as_run(const registry::Record& salvo, const RouteResult& route) const {
  RouteResult run = route;
  if (const Take* take = find_take(salvo, route)) {
    run.levels = registry::foresee(*contents_.timelines[route.destination], *take);
    if (const auto reported = reported_on(route.destination, *take); has_aired(reported.state)) {
      doubt_forecast(route.destination, *take, run.levels);
      registry::conclude(run, reported);
    } else if (take->repair) {
      run.levels = registry::put_back_levels(wanted_at(*contents_.timelines[route.destination], take->place));
    }
  }
  return run;
}

// What the timeline foretells holds only if the node saw the same takes before this one, and aired them.
void StatusSnapshot::doubt_forecast(DestinationId destination, const Take& take,
                                    std::vector<LevelChange>& levels) const {
  const Timeline& timeline = *contents_.timelines[destination];
  const PlantTime due = due_at(plant_.destinations[destination], take.frame);
  const bool lost_one = std::ranges::any_of(timeline.withdrawn, [&](const Withdrawal& each) {
    return each.due <= due &&
           contents_.takes.of(plant_, contents_.era, destination, each).state != TakeState::cancelled;
  });
  for (LevelChange& change : levels) {
    const Take* earlier = registry::last_to_set(timeline, take, change.level);
    if (lost_one || (earlier != nullptr && !reported_on(destination, *earlier).aired_on(change.level)))
      change.from = kKeepFlow;
  }
}

Progress StatusSnapshot::progress(const registry::Record& salvo, const RouteResult& route) const {
  if (is_edit(salvo.result.verb) && route.state == TakeState::accepted) return Progress::done;
  TakeState state = route.state;
  if (const Take* take = find_take(salvo, route)) {
    if (due_at(plant_.destinations[route.destination], take->frame) > contents_.time)
      return Progress::waiting;
    state = reported_on(route.destination, *take).state;
  }
  return state == TakeState::relayed && salvo.result.time > contents_.time ? Progress::waiting
                                                                           : progress_of(state);
}

Progress progress_of(TakeState state) {
  switch (state) {
    case TakeState::rejected:
      return Progress::rejected;
    case TakeState::cancelled:
      return Progress::cancelled;
    case TakeState::failed:
      return Progress::failed;
    case TakeState::relayed:
      return Progress::relayed;
    case TakeState::kept:
      return Progress::done;
    case TakeState::reverted:
      return Progress::reverted;
    case TakeState::cut:
      return Progress::cut;
    case TakeState::resumed:
      return Progress::resumed;
    case TakeState::replaced:
      return Progress::replaced;
    case TakeState::missed:
    case TakeState::overtaken:
      return Progress::missed;
    case TakeState::accepted:
    case TakeState::closing:
    case TakeState::withdrawn:
    case TakeState::lost:
    case TakeState::unknown:
    case TakeState::skipped:
      break;
  }
  return Progress::unconfirmed;
}

}  // namespace fabric
