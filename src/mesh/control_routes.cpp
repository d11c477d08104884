#include "mesh/control_routes.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <limits>
#include <utility>

#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kRelayTime = 300us;  // for a router to wake, so that of two equal ways the shorter wins

}  // namespace

// A host that dials in is trusted with its own messages only, so a way that has entered it ends there.
bool ControlRoutes::may_pass(ProcessId origin, ProcessId at, const Port& port) const {
  if (plant_->processes[port.peer].remote) return false;  // its ports are numbered otherwise there
  if (at == origin) return true;
  const Process& relay = plant_->processes[at];
  return relay.role == Role::router && (!relay.dials || relay.host == plant_->processes[origin].host ||
                                        relay.host == plant_->processes[port.peer].host);
}

// A link that is being removed is a last resort: it may be how its far end hears of the edition.
ControlRoutes::Tree ControlRoutes::search(Plane plane) const {
  const auto step = [&](ProcessId at, const Port& port, Cost so_far) -> std::optional<Cost> {
    if ((!paths_.link_up(port.link) && !paths_.is_narrow(port.link)) || !may_pass(self_, at, port))
      return std::nullopt;
    const Link& link = plant_->links[port.link];
    return Cost{so_far.first + (link.planes.has(plane) && !link.removed ? 0 : 1),
                so_far.second + worst_delay(outbound(*plant_, paths_.measured(port))) + kRelayTime};
  };
  return cheapest_ways<Cost>(*plant_, self_, step);
}

ControlRoute ControlRoutes::trace(const Tree& tree, ProcessId peer) const {
  ControlRoute route{.mtu = std::numeric_limits<std::uint32_t>::max(),
                     .capacity = std::numeric_limits<std::int64_t>::max(),
                     .delay = tree[peer]->cost.second};
  for (ProcessId at = peer; at != self_; at = tree[at]->from) {
    const std::vector<Port>& ports = plant_->processes[tree[at]->from].ports;
    route.ports.push_back(
        static_cast<char>(std::ranges::find(ports, tree[at]->link, &Port::link) - ports.begin()));
    const Link& link = plant_->links[tree[at]->link];
    route.mtu = std::min(route.mtu, paths_.is_narrow(tree[at]->link) ? kLeastMtu : link.mtu);
    if (!link.removed) route.capacity = std::min(route.capacity, link.capacity);
  }
  std::ranges::reverse(route.ports);
  return route;
}

const std::vector<ControlRoute>& ControlRoutes::to(ProcessId peer) {
  if (std::exchange(version_, paths_.control_version()) != paths_.control_version()) {
    trees_ = {search(Plane::red), search(Plane::blue)};
    routes_.clear();
  }
  const auto [entry, added] = routes_.try_emplace(peer);
  std::vector<ControlRoute>& routes = entry->second;
  if (!added || peer == self_ || peer >= trees_[0].size() || !trees_[0][peer]) return routes;
  for (const Tree& tree : trees_) {
    if (tree[peer]->cost.first > 0) continue;
    ControlRoute route = trace(tree, peer);
    if (routes.empty() || routes[0].ports != route.ports) routes.push_back(std::move(route));
  }
  if (routes.empty()) routes.push_back(trace(trees_[trees_[1][peer]->cost < trees_[0][peer]->cost], peer));
  return routes;
}

std::optional<std::string_view> ControlRoutes::rest_of(ProcessId origin, std::string_view ports,
                                                       PortId came_by) const {
  if (origin >= plant_->processes.size()) return std::nullopt;
  boost::container::small_vector<ProcessId, 16> passed{origin};
  while (!ports.empty()) {
    const std::vector<Port>& own = plant_->processes[passed.back()].ports;
    const auto leaves_by = static_cast<std::uint8_t>(ports.front());
    if (leaves_by >= own.size()) break;
    const Port& port = own[leaves_by];
    if (!may_pass(origin, passed.back(), port) || std::ranges::count(passed, port.peer) != 0) break;
    ports.remove_prefix(1);
    if (port.peer == self_) return port.peer_port == came_by ? std::optional{ports} : std::nullopt;
    passed.push_back(port.peer);
  }
  return std::nullopt;
}

}  // namespace fabric
