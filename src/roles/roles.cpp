#include "roles/roles.h"

#include "api/handlers.h"
#include "nmos/web.h"
#include "nmos_node/node.h"
#include "nmos_node/settings_api.h"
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
              [&station, &io](LocalTime now, const CounterSink& sink) {
                const ClockState clock = station.clock().state(now);
                sink("clock_bound_ns", clock.bound.count());
                sink("clock_holdover", clock.holdover ? 1 : 0);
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
    api::ProcessView view = view_of(plant, self, io, *replica);
    view.threads = options.web_context != nullptr;
    api::Router routes = api::replica_routes(view, replica->registry());
    nmos_node::add_settings_api(routes, plant, io, replica->registry());
    web::Handler web = api::make_handler(std::move(routes), plant);
    web = nmos::mount([&registrar = replica->registrar()] { return nmos::registry_routes(registrar); }, plant,
                      std::move(web));
    return {std::move(replica), std::move(web)};
  }
  if (plant.processes[self].role == Role::node) {
    auto node = std::make_unique<NodeRole>(plant, self, io, options.test_signal, now);
    web::Handler web =
        api::make_handler(api::node_routes(view_of(plant, self, io, *node), node->agent()), plant);
    if (options.web_context != nullptr) {
      web = nmos_node::serve({{plant, options.url_of},
                              self,
                              io,
                              node->panel(),
                              *options.web_context,
                              {options.authority_file, options.operator_token}},
                             std::move(web));
    }
    return {std::move(node), std::move(web)};
  }
  auto router = std::make_unique<RouterRole>(plant, self, io, now);
  web::Handler web = api::process_handler(view_of(plant, self, io, *router));
  return {std::move(router), std::move(web)};
}

}  // namespace fabric
