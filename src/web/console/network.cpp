// Clocks, links and paths. Each process speaks for itself, and a replica gathers what they say.
#include "mesh/station.h"
#include "web/api/json_text.h"
#include "web/console/endpoints.h"
#include "web/console/timing.h"

namespace fabric::console {
namespace {

using api::JsonText;
using Steady = std::chrono::steady_clock;

struct Vitals {
  LocalTime now;
  ClockState clock;
  std::uint64_t steps = 0;                            // of its own oscillator
  std::vector<std::pair<bool, std::uint64_t>> ports;  // whether its link is up, and the bytes ever sent
};

Vitals read_vitals(const Site& site, LocalTime now) {
  Vitals vitals{now, site.station.clock().state(now)};
  site.station.clock().count([&](std::string_view name, std::uint64_t count) {
    if (name == "clock_oscillator_steps") vitals.steps = count;
  });
  const std::vector<Port>& ports = site.plant.processes[site.self].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    vitals.ports.emplace_back(site.station.paths().link_up(ports[port].link), site.station.bytes_sent(port));
  }
  return vitals;
}

web::Response write_vitals(const Vitals& vitals) {
  const ClockState& clock = vitals.clock;
  JsonText json;
  json.open('{').key("local_ms").number(epoch_ns(vitals.now) / 1'000'000).key("locked").flag(clock.locked);
  json.key("leader").number(clock.leader).key("root").number(clock.root).key("parents").open('[');
  for (const ProcessId parent : clock.parents) json.number(parent);
  json.close(']').key("bound_ns").number(clock.bound.count()).key("holdover").flag(clock.holdover);
  json.key("host_unused").flag(clock.host_unused);
  json.key("confirmed").flag(clock.confirmed).key("steps").number(vitals.steps).key("ports").open('[');
  for (const auto& [up, bytes] : vitals.ports) json.open('[').flag(up).number(bytes).close(']');
  return json.close(']').close('}').finish();
}

class Survey {
 public:
  Survey(const Site& site, Peers& peers) : site_(site), peers_(peers) {}

  void show(const web::Reply& reply) {
    waiting_.push_back(reply);
    if (waiting_.size() > 1) return;
    if (!answers_.empty() && Steady::now() - began_ < timing::kSharedFor) return answer();
    began_ = Steady::now();
    Peers::Questions questions;
    for (ProcessId id = 0; id < site_.plant.processes.size(); ++id) {
      questions.push_back({id, {"GET", "/console/vitals"}});
    }
    peers_.ask(std::move(questions), timing::kTimeToGiveCounts, [this](Peers::Answers answers) {
      answers_ = std::move(answers);
      answer();
    });
  }

 private:
  void answer() {
    JsonText json;
    json.open('{').key("age_ms").number((Steady::now() - began_) / 1ms + 1).key("processes").open('[');
    for (const auto& vitals : answers_) json.raw(vitals.value_or("null"));
    const web::Response response = json.close(']').close('}').finish();
    for (const web::Reply& reply : std::exchange(waiting_, {})) reply(web::Ready{response});
  }

  const Site& site_;
  Peers& peers_;
  std::vector<web::Reply> waiting_;
  Steady::time_point began_;
  Peers::Answers answers_;
};

// For each flow and plane, the links from the destination's node toward the source.
web::Response write_paths(const Paths& paths, const Destination& destination, std::span<const FlowId> flows) {
  JsonText json;
  json.open('[');
  for (const FlowId flow : flows) {
    json.open('{').key("flow").number(flow);
    for (const Plane plane : kPlanes) {
      json.key(plane == Plane::red ? "red" : "blue").open('[');
      if (destination.planes.has(plane)) {
        for (const Port& port : paths.path(destination.node, flow, plane)) json.number(port.link);
      }
      json.close(']');
    }
    json.close('}');
  }
  return json.close(']').finish();
}

}  // namespace

void add_vitals(api::Router& router, const Site& site) {
  router.add({"GET", "/console/vitals"}, [&site](const api::Call&, const web::Reply& reply) {
    site.io.post([&site, reply](LocalTime now) { reply(web::Ready{write_vitals(read_vitals(site, now))}); });
  });
}

void add_network(api::Router& router, const Site& site, Peers& peers) {
  router.add({"GET", "/console/network"},
             [survey = std::make_shared<Survey>(site, peers)](const api::Call&, const web::Reply& reply) {
               survey->show(reply);
             });
  router.add({"GET", "/console/paths", {"destination", "flows"}},
             [&site](const api::Call& call, const web::Reply& reply) {
               const DestinationId id = read_id(call, "destination", site.plant.destinations.size());
               const auto flows = read_ids(call, "flows", site.plant.flows.size(), kMaxLevels);
               site.io.post([&site, id, flows, reply](LocalTime) {
                 reply(web::Ready{write_paths(site.station.paths(), site.plant.destinations[id], flows)});
               });
             });
}

}  // namespace fabric::console
