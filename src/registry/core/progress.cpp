// What became of each route of a salvo, by the log and by what its node has reported.
#include "registry/core/status.h"

namespace fabric {

Progress StatusSnapshot::progress(const registry::Record& salvo, const RouteResult& route) const {
  if (route.state == RouteState::rejected) return Progress::rejected;
  if (route.state == RouteState::cancelled) {
    if (route.doubt == Doubt::none) return Progress::cancelled;
    return route.doubt == Doubt::fired ? Progress::reverted : Progress::unconfirmed;
  }
  if (route.state == RouteState::failed) return Progress::failed;
  if (route.state == RouteState::relayed) return Progress::relayed;
  if (route.replaced) return Progress::replaced;
  if (is_edit(salvo.result.verb)) return Progress::done;
  // A destination leaves a running plant once its takes have ended. If forced out, a near one counts as cut.
  if (route.destination == kNoDestination && plant_.edition.number() > 0) return Progress::cut;
  if (route.destination >= contents_.timelines.size()) return Progress::unconfirmed;

  // A take leaves its timeline only once its node has reported firing it.
  const Take* take = contents_.timelines[route.destination]->find(salvo.entry);
  if (take == nullptr) return Progress::cut;
  const Destination& destination = plant_.destinations[route.destination];
  const PlantTime due = due_at(destination, take->frame);
  if (due > contents_.time) return Progress::waiting;
  const registry::Testimony& said = contents_.testimony[destination.node];
  if (said.era != contents_.era || said.revision < take->named_by || said.decided_through < due)
    return Progress::unconfirmed;
  return contents_.misses.contains({route.destination, salvo.entry}) ? Progress::missed : Progress::cut;
}

}  // namespace fabric
