#include "web/console/console.h"

#include <boost/algorithm/string/replace.hpp>

#include "web/api/origins.h"
#include "web/console/endpoints.h"

namespace fabric::console {
namespace {

struct Endpoints {
  explicit Endpoints(Site given) : site(std::move(given)), peers(site) {
    api::Router router;
    add_vitals(router, site);
    if (!site.plant.processes[site.self].destinations.empty()) add_ring(router, site);
    if (site.registry != nullptr) {
      add_state(router, site);
      add_network(router, site, peers);
      add_outputs(router, site, peers);
      add_faults(router, site, peers);
    }
    handler = api::guard_origins(std::move(router), site.plant);
  }

  const Site site;
  Peers peers;
  web::Handler handler;
};

}  // namespace

std::vector<std::string> page_origins(const Plant& plant,
                                      const std::function<std::string(ProcessId)>& url_of) {
  std::vector<std::string> origins;
  for (const ProcessId id : plant.replicas) {
    origins.push_back(url_of(id));
    if (plant.processes[id].address != "127.0.0.1") continue;
    origins.push_back(boost::replace_first_copy(url_of(id), "127.0.0.1", "localhost"));
  }
  return origins;
}

web::Handler with_endpoints(Site site, web::Handler next) {
  return [endpoints = std::make_shared<Endpoints>(std::move(site)), next = std::move(next)](
             web::Request request, web::Reply reply) {
    const web::Handler& handler = request.target.starts_with("/console/") ? endpoints->handler : next;
    handler(std::move(request), std::move(reply));
  };
}

}  // namespace fabric::console
