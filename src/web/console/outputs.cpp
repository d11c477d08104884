// The multiviewer's pictures. A node's web thread reads its own ring, and a replica joins the nodes' replies.
#include <fmt/format.h>

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include "host/runtime/layout.h"
#include "mesh/station.h"
#include "web/console/endpoints.h"
#include "web/console/glimpse.h"
#include "web/console/timing.h"

namespace fabric::console {
namespace {

namespace shared = boost::interprocess;

constexpr std::size_t kMostOutputs = 16;

std::vector<DestinationId> chosen(const api::Call& call, const Plant& plant) {
  return read_ids(call, "destinations", plant.destinations.size(), kMostOutputs);
}

web::Ready records(std::string body) {
  return {{.body = std::move(body),
           .content_type = "application/octet-stream",
           .headers = {{"cache-control", "no-store"}}}};
}

// Mapped when it is first watched.
Bytes mapped(const Site& site, DestinationId id, std::map<std::string, shared::mapped_region>& regions) try {
  const std::string& node = site.plant.processes[site.self].name;
  const std::string name =
      id < site.plant.edition.first.destinations ? node : runtime::added_ring_name(node, id);
  shared::mapped_region& region = regions[name];
  if (region.get_size() == 0) {
    const auto path = runtime::ring_path(site.dir, name);
    region = shared::mapped_region(shared::file_mapping(path.c_str(), shared::read_only), shared::read_only);
  }
  return {static_cast<const std::uint8_t*>(region.get_address()), region.get_size()};
} catch (const shared::interprocess_exception& error) {
  throw api::BadRequest(fmt::format("cannot read the ring: {}", error.what()), 503);
}

}  // namespace

void add_ring(api::Router& router, const Site& site) {
  const auto regions = std::make_shared<std::map<std::string, shared::mapped_region>>();
  router.add({"GET", "/console/outputs", {"destinations", "coded"}},
             [&site, regions](const api::Call& call, const web::Reply& reply) {
               if (site.station.strain() >= Strain::full)
                 throw api::BadRequest("this node has no CPU time to spare for previews", 503);
               std::string body;
               for (const DestinationId id : chosen(call, site.plant)) {
                 if (!site.plant.destinations[id].plays_on(site.self)) continue;
                 body += glimpse(site.plant, id, mapped(site, id, *regions), call.find("coded") == "true");
               }
               reply(records(std::move(body)));
             });
}

void add_outputs(api::Router& router, const Site& site, Peers& peers) {
  const auto gather = [&site, &peers](const api::Call& call, const web::Reply& reply) {
    std::map<ProcessId, std::vector<DestinationId>> by_node;
    for (const DestinationId id : chosen(call, site.plant))
      by_node[site.plant.destinations[id].node].push_back(id);
    Peers::Questions questions;
    for (const auto& [node, ids] : by_node) {
      if (site.plant.processes[node].role != Role::node) continue;  // it has no ring
      questions.push_back({node,
                           {"GET", fmt::format("/console/outputs?destinations={}&coded={}",
                                               fmt::join(ids, ","), call.find("coded") == "true")}});
    }
    peers.ask(std::move(questions), timing::kTimeToGlimpse, [reply](const Peers::Answers& answers) {
      std::string body;
      for (const auto& answer : answers) {
        if (answer) body += *answer;
      }
      reply(records(std::move(body)));
    });
  };
  router.add({"GET", "/console/outputs", {"destinations", "coded"}}, gather);
}

}  // namespace fabric::console
