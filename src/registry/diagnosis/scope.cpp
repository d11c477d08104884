#include "registry/diagnosis/scope.h"

#include "plant/link_offsets.h"

namespace fabric::diagnosis {

Scope::Scope(const Plant& running, const Plant& next, std::initializer_list<Case> cases)
    : next_(next), footprint_(footprint(running, next)), retimed_(retimed(running, next)) {
  const auto old_flows = footprint_.flows.begin() + std::ssize(running.flows);
  empty_ = !footprint_.has_links && retimed_.empty() &&
           std::find(footprint_.flows.begin(), old_flows, true) == old_flows;
  moved_.resize(footprint_.has_trunks ? running.processes.size() : 0);
  for (const Case& compared : cases) {
    for (ProcessId id = 0; id < running.processes.size(); ++id) {
      // A link for control alone moves no path, but a node may need it to hear the registry.
      if (compared.running.is_in_touch(id) != compared.next.is_in_touch(id)) {
        footprint_.relinked[id] = true;
        empty_ = false;
      }
      if (!footprint_.has_trunks || running.processes[id].flows.empty()) continue;
      for (const Plane plane : kPlanes) compare_paths(compared, id, plane);
    }
  }
}

// A flow picks among the ports that lead closer, by its id. So its path to a process is as it was, if that
// process and all that are upstream have the same ports to pick from.
void Scope::compare_paths(const Case& compared, ProcessId origin, Plane plane) {
  const Paths& was = compared.running.paths();
  const Paths& is = compared.next.paths();
  const Plant& running = compared.running.plant();
  const Paths::Hops& hops_before = was.hops_to(origin, plane);
  const Paths::Hops& hops = is.hops_to(origin, plane);
  std::vector<bool> moved(next_.processes.size());
  std::vector<ProcessId> open;
  for (ProcessId at = 0; at < moved.size(); ++at) {
    moved[at] = std::ranges::any_of(next_.processes[at].ports, [&](const Port& port) {
      const bool led = port.link < running.links.size() && was.leads_closer(at, port, plane, hops_before);
      return led != is.leads_closer(at, port, plane, hops);
    });
    if (moved[at]) open.push_back(at);
  }
  moved_[origin].resize(moved.size());
  while (!open.empty()) {
    const ProcessId at = open.back();
    open.pop_back();
    moved_[origin][at] = true;
    for (const Port& port : next_.processes[at].ports) {
      const Port& back = next_.processes[port.peer].ports[port.peer_port];
      if (moved[port.peer] || !is.leads_closer(port.peer, back, plane, hops)) continue;
      moved[port.peer] = true;
      open.push_back(port.peer);
    }
  }
}

bool Scope::has_any(ProcessId node, const Flows& flows) const {
  return std::ranges::any_of(flows, [&](FlowId routed) {
    if (!is_flow(routed)) return false;
    const Flow& flow = next_.flows[routed];
    if (flow.removed) return false;  // such a route is not judged
    return footprint_.flows[whole_flow(routed)] || footprint_.relinked[node] ||
           footprint_.relinked[flow.node] ||
           (footprint_.has_trunks && (!flow.via.empty() || moved_[flow.node][node]));
  });
}

bool Scope::has(const registry::PossibleRoutes& possible) const {
  const Destination& destination = next_.destinations[possible.destination];
  if (empty_ || destination.removed) return false;
  const auto is_affected = [&](const Flows& flows) { return has_any(destination.node, flows); };
  // Clocks take ways of their own to the root, and a link that comes or goes anywhere may move the root.
  if (footprint_.has_links &&
      std::ranges::any_of(possible.all(), std::bind_front(has_two_clocks, std::cref(next_))))
    return true;
  return std::ranges::binary_search(retimed_, possible.destination) || is_affected(possible.timeline.base) ||
         std::ranges::any_of(possible.timeline.takes, is_affected, &Take::flows) ||
         std::ranges::any_of(possible.strays(), is_affected) ||
         std::ranges::any_of(destination.fallbacks, [&](const Route& route) {
           return is_affected({route.begin(), route.end()});
         });
}

}  // namespace fabric::diagnosis
