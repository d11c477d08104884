#include "roles/roles.h"

#include "api/handlers.h"
#include "nmos/web.h"
#include "nmos_registry/apis.h"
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
    auto replica = std::make_unique<ReplicaRole>(plant, self, io, options, now);
    web::Handler web = api::replica_handler(view_of(plant, self, io, *replica), replica->registry());
    web = nmos::mount([&registrar = replica->registrar()] { return nmos::registry_routes(registrar); }, plant,
                      std::move(web));
    return {std::move(replica), std::move(web)};
  }
  if (plant.processes[self].role == Role::node) {
    auto node = std::make_unique<NodeRole>(plant, self, io, options.test_signal, now);
    web::Handler web =
        api::make_handler(api::node_routes(view_of(plant, self, io, *node), node->agent()), plant);
    return {std::move(node), std::move(web)};
  }
  auto router = std::make_unique<RouterRole>(plant, self, io, now);
  web::Handler web = api::process_handler(view_of(plant, self, io, *router));
  return {std::move(router), std::move(web)};
}

}  // namespace fabric
