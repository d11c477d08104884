#include "registry/planning/standby.h"

#include "control/digest.h"
#include "plant/timing.h"
#include "registry/planning/context.h"

namespace fabric::registry {
namespace {

// Standby flows are not reserved, so they refuse no take. The rest is for a take and its backfill while they
// are being shed.
constexpr double kFullest = 0.7;

// Every path to a destination passes one of these. A drained router has nobody to keep a flow for.
std::set<ProcessId> last_routers(const Context& context) {
  const Plant& plant = context.plant;
  std::set<ProcessId> routers;
  for (const Process& process : plant.processes) {
    if (process.destinations.empty()) continue;
    for (const Port& port : process.ports) {
      if (plant.processes[port.peer].role == Role::router && !context.is_drained(port.peer))
        routers.insert(port.peer);
    }
  }
  return routers;
}

// Of parallel routers, a flow uses only those that its id picks.
std::vector<ProcessId> routers_in_use(const Paths& paths, const Plant& plant, const std::set<ProcessId>& ends,
                                      FlowId flow, Plane plane) {
  std::vector<ProcessId> used;
  for (ProcessId at : ends) {
    while (std::ranges::count(used, at) == 0) {
      const auto upstream = paths.upstream(at, flow, plane);
      if (!upstream) break;
      used.push_back(at);
      at = plant.processes[at].ports[*upstream].peer;
    }
  }
  return used;
}

}  // namespace

void Standby::make_lists(const Context& context) {
  const Plant& plant = context.plant;
  const Paths& paths = context.transit.paths();
  for (auto& [id, router] : routers_) router = {.flowing = router.flowing};
  loads_.assign(plant.links.size(), 0);
  const std::set<ProcessId> ends = last_routers(context);
  for (FlowId flow = 0; flow < plant.flows.size(); ++flow) {
    const std::vector<ProcessId>& asked = plant.source_of(flow).standby;
    for (const Plane plane : kPlanes) {
      if (asked.empty()) break;
      std::set<LinkId> crossed;
      for (const ProcessId id : routers_in_use(paths, plant, ends, flow, plane)) {
        if (std::ranges::count(asked, id) == 0) continue;
        Router& router = routers_[id];
        plane == Plane::red ? router.list.add_red(flow) : router.list.add_blue(flow);
        for (const Port& port : paths.path(id, flow, plane)) {
          if (std::ranges::count(router.links, port.link) == 0) router.links.push_back(port.link);
          if (crossed.insert(port.link).second) loads_[port.link] += trunk_bit_rate(plant.flows[flow].format);
        }
      }
    }
  }
  for (auto& [id, router] : routers_)
    router.list.set_digest(router.links.empty() ? 0 : digest(router.list.SerializeAsString()) | 1U);
}

void Standby::poll(Context& context) {
  const std::pair version(context.transit.paths().version(), context.state.drains()->revision);
  const bool remade = std::exchange(followed_, version) != version;
  if (remade) make_lists(context);
  if (routers_.empty()) return;
  Admission& admission = context.reservations.admission();
  if (remade) admission.is_standing_by = std::bind_front(&Standby::is_flowing, this);
  const auto has_room = [&](LinkId link) {
    return static_cast<double>(admission.load(link) + loads_[link]) <=
           kFullest * static_cast<double>(context.plant.links[link].capacity);
  };
  for (auto& [id, router] : routers_) {
    const bool room = std::ranges::all_of(router.links, has_room);
    if (std::exchange(router.has_room, room) != room || remade) send(context, id, router);
  }
}

void Standby::on_report(Context& context, ProcessId router, std::uint64_t flowing) {
  if (flowing == 0 && !routers_.contains(router)) return;
  routers_[router].flowing = flowing;
  if (context.in_service()) send(context, router, routers_[router]);
}

void Standby::send(Context& context, ProcessId id, const Router& router) {
  if (!context.log->leading() || (router.has_room && router.flowing == router.wanted())) return;
  if (router.flowing == 0 && router.links.empty()) return;
  pb::Control message;
  *message.mutable_standby() = router.has_room ? router.list : pb::Standby();
  context.channel.send(id, message);
}

bool Standby::is_flowing(ProcessId router, FlowId flow, Plane plane) const {
  const auto found = routers_.find(router);
  if (found == routers_.end() || found->second.flowing == 0 ||
      found->second.flowing != found->second.wanted())
    return false;
  const pb::Standby& list = found->second.list;
  return std::ranges::binary_search(plane == Plane::red ? list.red() : list.blue(), flow);
}

}  // namespace fabric::registry
