#include "app/roles/roles.h"

#include <spdlog/spdlog.h>

#include "app/roles/node_role.h"
#include "app/roles/replica_role.h"
#include "app/roles/router_role.h"
#include "control/catalog.h"
#include "plant/prune.h"
#include "web/api/handlers.h"
#include "web/api/measure.h"
#include "web/editions/auto_offsets.h"
#include "web/editions/rejudge.h"
#include "web/editions/routes.h"
#include "web/editions/senders.h"
#include "web/nmos/web.h"
#include "web/nmos_node/node.h"
#include "web/nmos_node/settings_api.h"
#include "web/nmos_registry/apis.h"
#include "web/regions/whole_plant.h"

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

using editions::Editions;

web::Handler handler_of(api::Router routes, const api::ProcessView& view, Station& station,
                        const editions::Hooks& hooks) {
  api::add_measure_route(routes, view, station.clock());
  return api::make_handler(editions::with_own_edition(std::move(routes), view.plant, hooks), view.plant);
}

void start_replica(const Plant& plant, ProcessId self, Io& io, LocalTime now, const RoleOptions& options,
                   RunningRole& role) {
  auto machine = std::make_unique<ReplicaRole>(plant, self, io, options, now);
  ReplicaRole& replica = *machine;
  role.machine = std::move(machine);
  role.users = replica.registry().users();
  editions::Drafts& drafts = role.editions->drafts();
  const auto notice = std::make_shared<editions::AdvanceNotice>(replica.registry(), io, drafts);
  replica.registry().on_edition_notice(std::bind_front(&editions::AdvanceNotice::on_message, notice));
  const auto auto_offsets = std::make_shared<editions::AutoOffsets>(replica.registry(), io, drafts, *notice);
  auto_offsets->take_edition(now, plant);
  role.editions->follow_with({.take_up = [&replica, auto_offsets](LocalTime time, const Plant& edition) {
    replica.take_edition(time, edition);
    auto_offsets->take_edition(time, edition);
  }});
  replica.registry().on_edition(std::bind_front(&Editions::adopt, role.editions.get()));
  replica.registry().learn_restarts(options.hooks.last_restart);
  replica.registry().on_restored(options.hooks.tidy);
  editions::rejudge_changes(replica.registry(), io, drafts, now);
  const auto worker = std::make_shared<api::Background>();
  role.worker = worker;
  const auto make =
      [self, &io, &replica,
       editor = editions::Editor{replica.registry().wake(now), *role.editions, *notice, options.hooks},
       threads = options.web_context != nullptr, url_of = options.url_of, in_background = worker->poster(),
       add_routes = options.add_routes, hosts = options.hosts, other_regions = options.other_regions,
       relay = api::Relay{options.web_context, options.as_admin}](const Plant& edition) {
        api::ProcessView view = view_of(edition, self, io, replica);
        view.threads = threads;
        view.url_of = url_of;
        view.sender_on_air = editions::sender_on_air;
        view.hosts = hosts;
        view.in_background = in_background;
        std::optional<api::Front> own_front;
        api::Router routes =
            api::replica_routes(view, replica.registry(), [&](api::Router& router, const api::Front& front) {
              own_front.emplace(front);
              editions::add_routes(router, front, editor);
              nmos_node::add_settings_api(router, front);
              api::add_measure_route(router, view, replica.clock(), relay);
              if (add_routes) add_routes(router, edition);
            });
        web::Handler own = api::make_handler(std::move(routes), edition);
        return edition.region && own_front
                   ? regions::for_whole_plant(*own_front, self, other_regions, std::move(own))
                   : own;
      };
  role.web = nmos::mount([&registrar = replica.registrar()] { return nmos::registry_routes(registrar); },
                         plant, per_edition(*role.editions, options.web_context, make));
}

void start_node(const Plant& plant, ProcessId self, Io& io, LocalTime now, const RoleOptions& options,
                RunningRole& role) {
  auto machine = std::make_unique<NodeRole>(plant, self, io, options.test_signal, now);
  NodeRole& node = *machine;
  role.machine = std::move(machine);
  role.editions->follow_with({[self, &io](const Plant& edition) { RingWriter::prepare(edition, self, io); },
                              std::bind_front(&Station::take_edition, &node),
                              std::bind_front(&Agent::leave, &node.agent())});
  role.users = node.agent().contacts().users();
  node.agent().open_journal(options.journal);
  node.agent().on_edition = std::bind_front(&Editions::offer, role.editions.get());
  role.web = per_edition(
      *role.editions, options.web_context, [self, &io, &node, hooks = options.hooks](const Plant& edition) {
        api::ProcessView view = view_of(edition, self, io, node);
        view.count_flows = std::bind_front(&edge::Inputs::count_flows, &node.inputs());
        view.count_destinations = std::bind_front(&Agent::count_destinations, &node.agent());
        return handler_of(api::node_routes(view, node.agent()), view, node, hooks);
      });
  if (options.web_context == nullptr) return;
  role.web = nmos_node::serve({{plant, options.url_of},
                               self,
                               io,
                               node.panel(),
                               *options.web_context,
                               options.as_operator,
                               options.staged_file},
                              std::move(role.web));
}

void start_router(const Plant& plant, ProcessId self, Io& io, LocalTime now, const RoleOptions& options,
                  RunningRole& role) {
  auto router = std::make_unique<RouterRole>(plant, self, io, now);
  role.editions->follow_with({.take_up = std::bind_front(&Station::take_edition, router.get())});
  role.users = router->heartbeat().contacts().users();
  router->heartbeat().on_edition = std::bind_front(&Editions::offer, role.editions.get());
  role.web = per_edition(*role.editions, options.web_context,
                         [self, &io, &station = *router, hooks = options.hooks](const Plant& edition) {
                           const api::ProcessView view = view_of(edition, self, io, station);
                           return handler_of(api::process_routes(view), view, station, hooks);
                         });
  role.machine = std::move(router);
}

}  // namespace

void keep_what_is_needed(Plant& plant, ProcessId self) {
  if (plant.processes[self].role != Role::registry) return prune(plant, self, first_catalog_digest(plant));
  plant.edition.catalog = catalog_digest(plant);
  plant.edition.first_catalog = first_catalog_digest(plant);
  plant.edition.first_fingerprint = fingerprint(plant);
}

RunningRole start_role(const Plant& plant, ProcessId self, Io& io, LocalTime now,
                       const RoleOptions& options) {
  RunningRole role{std::make_unique<Editions>(plant, self, io, options.hooks)};
  if (plant.processes[self].role == Role::registry) start_replica(plant, self, io, now, options, role);
  if (plant.processes[self].role == Role::node) start_node(plant, self, io, now, options, role);
  if (plant.processes[self].role == Role::router) start_router(plant, self, io, now, options, role);
  if (!dynamic_cast<Station&>(*role.machine).clock().round_trip_file().open(plant, options.round_trips))
    spdlog::error("its file of first round trips is damaged, so it goes by the other end of each link");
  return role;
}

}  // namespace fabric
