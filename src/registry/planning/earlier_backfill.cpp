#include "registry/planning/earlier_backfill.h"

#include "registry/planning/plan.h"

namespace fabric::registry {
namespace {

struct Fetching {
  std::vector<RouteRequest> routes;
  PlantTime last_cut;
};

// A salvo that waits to join has the time to do without backfill.
std::map<Revision, Fetching> find_fetching(const Context& context) {
  std::map<Revision, Fetching> salvos;
  const PlantTime now = context.time();
  for (const DestinationId id : context.state.busy().all()) {
    for (const Take& take : context.state.timeline(id).takes) {
      const PlantTime due = due_at(context.plant.destinations[id], take.frame);
      if (due <= now || take.notice != 0 || (!take.immediate && due > now + timing::kHintLife)) continue;
      Route flows(take.flows.size(), kNoFlow);
      overlay(flows, take.flows);
      Fetching& salvo = salvos[take.entry];
      salvo.routes.push_back({id, std::move(flows)});
      salvo.last_cut = std::max(salvo.last_cut, due);
    }
  }
  return salvos;
}

}  // namespace

void book_earlier_backfill(Context& context) {
  context.reservations.finish(context.time());
  Admission& admission = context.reservations.admission();
  for (const auto& [entry, salvo] : find_fetching(context)) {
    admission.begin_salvo(context.steady());
    Nanos fetch{0};
    for (const RouteRequest& route : salvo.routes) {
      const Admitted admitted = admission.check(route.destination, route.flows);
      if (!admitted.refusal.empty()) continue;
      const Backfill backfill = admission.add_backfill(route.destination, admitted.fetch);
      fetch = std::max(fetch, time_for(admitted.fetch) + admission.time_for(backfill));
    }
    admission.start_backfill(salvo.routes.size() > 1 ? salvo.last_cut - context.time() : 0ns, fetch);
  }
}

}  // namespace fabric::registry
