#include "web/api/handlers.h"

#include "control/digest.h"
#include "node/agent/agent.h"
#include "registry/core/registry.h"
#include "web/api/front.h"
#include "web/api/gateways.h"
#include "web/api/json_text.h"
#include "web/api/metrics.h"
#include "web/api/origins.h"
#include "web/api/recovery.h"
#include "web/api/salvo_json.h"
#include "web/api/status_json.h"
#include "web/api/words.h"
#include "web/http/server.h"

namespace fabric::api {
namespace {

using Snapshot = std::shared_ptr<const StatusSnapshot>;

web::Response health(const Process& process, std::string_view problem) {
  JsonText json;
  json.open('{').key("name").text(process.name).key("role").plain(word(process.role));
  json.key("ok").flag(problem.empty());
  if (!problem.empty()) json.key("reason").text(problem);
  return json.close('}').finish(problem.empty() ? 200 : 503);
}

web::Response readiness(const ProcessView& process, LocalTime now) {
  return health(process.plant.processes[process.self], process.not_ready ? process.not_ready(now) : "");
}

web::Response index_of(const std::vector<Endpoint>& endpoints) {
  JsonText json;
  json.open('[');
  for (const Endpoint& endpoint : endpoints) {
    json.open('{').key("method").text(endpoint.method).key("path").text(endpoint.path).key("query").open('[');
    for (const std::string& parameter : endpoint.query) json.text(parameter);
    json.close(']').close('}');
  }
  return json.close(']').finish();
}

using GetNames = std::function<const Names&()>;

SalvoCallback answer_as(SalvoVerb verb, const GetNames& names, web::Reply reply) {
  return reply_with(std::move(reply),
                    [names, verb](const SalvoResult& result) { return write_salvo(result, verb, names()); });
}

std::string salvo_id(const Call& call) { return checked_id(call.arguments.at("id")); }

void add_takes(Router& router, const char* path, const routing::Requests& requests, const GetNames& names) {
  router.add({"POST", path}, [requests, names](const Call& call, web::Reply reply) {
    SalvoRequest request = read_salvo(call.request.body, names());
    read_sender(call.request, request);
    requests.submit(std::move(request), answer_as(SalvoVerb::submit, names, std::move(reply)));
  });
}

void add_changes(Router& router, const routing::Requests& requests, const GetNames& names) {
  add_takes(router, "/api/v1/salvos", requests, names);
  router.add({"DELETE", "/api/v1/salvos/{id}"}, [requests, names](const Call& call, web::Reply reply) {
    requests.cancel(read_cancel(call), answer_as(SalvoVerb::cancel, names, std::move(reply)));
  });
}

void add_look_up(Router& router, const routing::Service& service, const Registry& registry,
                 const GetNames& names) {
  const auto look_up = [service, &registry, names](const Call& call, web::Reply reply) {
    auto answer = [&registry, names, with_phases = read_query_flag(call, "phases"),
                   reply = std::move(reply)](const std::shared_ptr<const SalvoResult>& result) {
      const bool shows = with_phases && result->outcome == Outcome::accepted;
      reply([names, result, phases = shows ? registry.phases(digest(result->id)) : std::nullopt] {
        return write_salvo(*result, SalvoVerb::look_up, names(), phases ? &*phases : nullptr);
      });
    };
    service.look_up(salvo_id(call), std::move(answer));
  };
  router.add({"GET", "/api/v1/salvos/{id}", {"phases"}}, look_up);
}

// A node knows only its own destinations. Few nodes are ever asked, so the names are prepared on first use.
class NodeNames {
 public:
  NodeNames(const Plant& plant, ProcessId self) : plant_(plant) {
    for (DestinationId id : plant.processes[self].destinations) own_.emplace(plant.destinations[id].name, id);
  }

  const Names& get() {
    std::call_once(once_,
                   [&] { names_ = std::make_unique<Names>(plant_, own_, "destination of this node"); });
    return *names_;
  }

 private:
  const Plant& plant_;
  NameIds own_;
  std::once_flag once_;
  std::unique_ptr<Names> names_;
};

// Each action reads its request where it is called, does only the registry's own work on the machine's
// thread, and leaves the reply to be written by whoever takes it.
class Replica : public std::enable_shared_from_this<Replica> {
 public:
  Replica(const ProcessView& process, Registry& registry)
      : process_(process), registry_(registry), names_(process.plant) {}

  const Names& names() const { return names_; }

  template <StatusView (*choose)(const Call&, const Names&)>
  void show(const Call& call, web::Reply reply) {
    with_status([self = shared_from_this(), view = choose(call, names_), reply = std::move(reply)](
                    LocalTime, Snapshot status) {
      reply([self, view, status = std::move(status)] { return view(*status); });
    });
  }

  // Surveying many bookings takes tens of milliseconds, which the thread that serves takes cannot spare.
  void metrics(const Call&, web::Reply reply) {
    with_status([self = shared_from_this(), reply = std::move(reply)](LocalTime now, Snapshot status) {
      constexpr std::size_t kFewRoutes = 100;
      std::size_t routes = 0;
      for (const auto& [name, booking] : *status->contents().bookings) routes += booking->routes().size();
      auto write = [self, counts = gather_counts(self->process_, now), status = std::move(status)] {
        return write_metrics(self->process_.plant, self->process_.self, counts, status.get());
      };
      if (routes <= kFewRoutes) return reply(std::move(write));
      self->in_background([reply, write = std::move(write)] { reply(web::Ready{write()}); });
    });
  }

  Background::Post in_background;

  void ready(const Call&, web::Reply reply) {
    with_status([&process = process_, reply = std::move(reply)](LocalTime now, const Snapshot& status) {
      const Process& self = process.plant.processes[process.self];
      reply(web::Ready{status->confirmed() ? readiness(process, now) : health(self, "it has no quorum")});
    });
  }

 private:
  // `use` runs on the machine's thread, and is told when the read began.
  void with_status(std::function<void(LocalTime, Snapshot)> use) {
    process_.io.post([self = shared_from_this(), use = std::move(use)](LocalTime now) {
      self->registry_.read_status(now, [self, use, now](Snapshot status) { use(now, std::move(status)); });
    });
  }

  const ProcessView process_;
  Registry& registry_;
  const Names names_;
};

}  // namespace

Router process_routes(const ProcessView& process) {
  Router router;
  // By way of the machine's thread, so that a process which has hung does not look healthy.
  router.add({"GET", "/healthz"}, [process](const Call&, const web::Reply& reply) {
    process.io.post([process, reply](LocalTime) {
      reply(web::Ready{health(process.plant.processes[process.self], "")});
    });
  });
  router.add({"GET", "/readyz"}, [process](const Call&, const web::Reply& reply) {
    process.io.post([process, reply](LocalTime now) { reply(web::Ready{readiness(process, now)}); });
  });
  router.add({"GET", "/metrics"}, [process](const Call&, const web::Reply& reply) {
    process.io.post([process, reply](LocalTime now) {
      reply([process, counts = gather_counts(process, now)] {
        return write_metrics(process.plant, process.self, counts, nullptr);
      });
    });
  });
  return router;
}

Router replica_routes(const ProcessView& process, Registry& registry,
                      const std::function<void(Router&, const Front&)>& add_more) {
  Router router = process_routes(process);
  const auto replica = std::make_shared<Replica>(process, registry);
  const auto add = [&](Endpoint endpoint, void (Replica::*action)(const Call&, web::Reply)) {
    router.add(std::move(endpoint), std::bind_front(action, replica));
  };
  add({"GET", "/readyz"}, &Replica::ready);
  add({"GET", "/metrics"}, &Replica::metrics);
  const routing::Service service(process.io, registry);
  const GetNames names = [replica]() -> const Names& { return replica->names(); };
  add_changes(router, service, names);
  add_takes(router, http::kLargeSalvosPath, service, names);
  add_look_up(router, service, registry, names);
  add({"GET", "/api/v1/plant"}, &Replica::show<plant_view>);
  add({"GET", "/api/v1/destinations", {"name", "site", "node", "status", "needs"}},
      &Replica::show<destinations_view>);
  add({"GET", "/api/v1/destinations/{name}"}, &Replica::show<destination_view>);
  add({"GET", "/api/v1/sources", {"name", "site", "node", "status"}}, &Replica::show<sources_view>);
  add({"GET", "/api/v1/nodes", {"name", "site", "status"}}, &Replica::show<nodes_view>);
  add({"GET", "/api/v1/gateways", {"name", "site", "status"}}, &Replica::show<gateways_view>);
  add({"GET", "/api/v1/links"}, &Replica::show<links_view>);
  const auto worker = std::make_shared<Background>();
  router.keep(worker);
  const Front front{process.io,
                    registry,
                    {replica, &replica->names()},
                    process.threads ? process.in_background.value_or(worker->poster()) : Background::Post{},
                    process.sender_on_air,
                    service};
  replica->in_background = front.in_background;
  for (const auto add_routes :
       {add_lock_routes, add_saved_routes, add_history_routes, add_as_run_route, add_why_route,
        add_events_route, add_drain_routes, add_user_routes, add_booking_routes})
    add_routes(router, front);
  if (add_more) add_more(router, front);
  add_recovery_routes(router, process, registry, {replica, &replica->names()});
  return router;
}

Router node_routes(const ProcessView& process, Agent& agent) {
  const auto own = std::make_shared<NodeNames>(process.plant, process.self);
  Router router = process_routes(process);
  add_changes(router, {process.io, agent}, [own]() -> const Names& { return own->get(); });
  return router;
}

web::Handler make_handler(Router router, const Plant& plant) {
  router.add({"GET", "/api/v1"}, [index = index_of(router.endpoints())](
                                     const Call&, const web::Reply& reply) { reply(web::Ready{index}); });
  return guard_origins(std::move(router), plant);
}

}  // namespace fabric::api
