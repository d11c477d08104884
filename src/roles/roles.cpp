#include "roles/roles.h"

#include "api/handlers.h"
#include "roles/node_role.h"
#include "roles/replica_role.h"
#include "roles/router_role.h"

namespace fabric {
namespace {

api::ProcessView view_of(const Plant& plant, ProcessId self, Io& io, const Station& station) {
  return {.plant = plant,
          .self = self,
          .io = io,
          .count =
              [&station, &io](const CounterSink& sink) {
                station.count(sink);
                io.count(sink);
              },
          .not_ready =
              [&station](LocalTime) { return station.clock().locked() ? "" : "the clock is not locked"; }};
}

}  // namespace

RunningRole start_role(const Plant& plant, ProcessId self, Io& io, LocalTime now,
                       const RoleOptions& options) {
  if (plant.processes[self].role == Role::registry) {
    auto replica = std::make_unique<ReplicaRole>(plant, self, io, *options.storage, now);
    web::Handler web = api::replica_handler(view_of(plant, self, io, *replica), replica->registry());
    return {std::move(replica), std::move(web)};
  }
  std::unique_ptr<Station> station;
  if (plant.processes[self].role == Role::router) {
    station = std::make_unique<RouterRole>(plant, self, io, now);
  } else {
    station = std::make_unique<NodeRole>(plant, self, io, options.test_signal, now);
  }
  web::Handler web = api::process_handler(view_of(plant, self, io, *station));
  return {std::move(station), std::move(web)};
}

}  // namespace fabric
