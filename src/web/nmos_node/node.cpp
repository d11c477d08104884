#include "web/nmos_node/node.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "web/nmos/web.h"
#include "web/nmos_node/adopter.h"
#include "web/nmos_node/registrar.h"
#include "web/nmos_node/routes.h"

namespace fabric::nmos_node {
namespace {

struct Parts {
  explicit Parts(Surroundings surroundings) : service(std::move(surroundings)) {}

  Service service;
  std::unique_ptr<Registrar> registrar;
  std::unique_ptr<Adopter> adopter;
};

template <class Task>
void start(Service& service, Task& task) {
  boost::asio::post(service.surroundings().context, [&] { service.when_current([&] { task.start(); }); });
}

}  // namespace

web::Handler serve(Surroundings surroundings, web::Handler rest) {
  const auto parts = std::make_shared<Parts>(std::move(surroundings));
  Service& service = parts->service;
  if (const auto& write = service.surroundings().staged_file.write)
    service.surroundings().panel.keep_staged_in({.write = write});
  if (!service.plant().nmos_registries.empty() || service.plant().dns_sd.browse)
    start(service, *(parts->registrar = std::make_unique<Registrar>(service)));
  const auto adopt = [&service, &adopter = parts->adopter] {
    if (!adopter && Adopter::has_work(service.plant(), service.surroundings().self))
      start(service, *(adopter = std::make_unique<Adopter>(service)));
  };
  adopt();
  service.on_edition([adopt](const auto& /*gone*/) { adopt(); });
  service.surroundings().panel.on_sender_added = [&service] {
    boost::asio::post(service.surroundings().context, [&service] { service.when_ready([] {}); });
  };
  const auto make_routes = [parts] {
    api::Router router;
    nmos::add_listing(router, "/x-nmos", {"channelmapping", "connection", "node"});
    add_node_api(router, parts->service);
    add_connection_api(router, parts->service);
    add_mapping_api(router, parts->service);
    return router;
  };
  return nmos::mount(make_routes, service.plant(), std::move(rest));
}

}  // namespace fabric::nmos_node
