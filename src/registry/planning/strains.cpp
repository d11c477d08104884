#include "registry/planning/strains.h"

#include <fmt/format.h>

#include "registry/planning/sources.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

// Of the processes that would have to carry more for this flow, one with no room, unless a plane has none
// such.
std::optional<ProcessId> saturated_on_way(Context& context, DestinationId id, FlowId flow) {
  const std::optional<Fetch> fetch = context.reservations.admission().fetch_time(id, flow);
  if (!fetch || fetch->hops == 0) return std::nullopt;
  const Paths& paths = context.transit.paths();
  const Destination& destination = context.plant.destinations[id];
  // One that is swamped though the plant leaves its CPUs idle is held up by others, and fewer flows would not
  // help it.
  const auto has_no_room = [&](ProcessId process) {
    const Strain strain = paths.strain(process);
    return strain == Strain::saturated ||
           (strain == Strain::swamped && context.evidence.of(process).cpu_share > kBusyShare);
  };
  const ProcessId node = context.node_for(destination);
  if (has_no_room(node)) return node;
  std::optional<ProcessId> found;
  for (const Plane plane : kPlanes) {
    const std::vector<Port> path = paths.path(node, flow, plane);
    if (path.empty() || !destination.planes.has(plane)) continue;
    const std::span added = std::span(path).first(std::min<std::size_t>(fetch->hops, path.size()));
    const auto port = std::ranges::find_if(added, has_no_room, &Port::peer);
    if (port == added.end()) return std::nullopt;
    found = port->peer;
  }
  return found;
}

}  // namespace

std::string check_strain(Context& context, const RouteRequest& route, PlantTime instant, bool armed) {
  const Paths& paths = context.transit.paths();
  if (paths.crowded().empty() || instant > context.time() + timing::kStrainLasts) return {};
  if (std::ranges::none_of(route.flows, is_flow)) return {};  // one that only disconnects relieves the node
  // A take away from an absent source brings programme back.
  const Observation& seen = *context.evidence.observation(route.destination);
  if (std::ranges::any_of(seen.active,
                          [&](FlowId flow) { return is_flow(flow) && !absence(context, flow).empty(); }))
    return {};
  const auto name_of = [&](ProcessId process) { return context.plant.processes[process].name; };
  const ProcessId node = context.node_for(route.destination);
  if (seen.mark == Mark::shed)
    return fmt::format("it is shed, since its node, \"{}\", cannot keep up with all its outputs",
                       name_of(node));
  if (paths.strain(node) == Strain::swamped && (seen.losses.frames > 0 || seen.mark > Mark::no_routes_yet))
    return fmt::format("its node, \"{}\", cannot keep up even on one plane", name_of(node));
  for (const FlowId flow : route.flows) {
    if (armed || !is_flow(flow)) continue;
    if (const auto process = saturated_on_way(context, route.destination, whole_flow(flow)))
      return fmt::format("\"{}\" has no CPU time for another flow, even on one plane", name_of(*process));
  }
  return {};
}

}  // namespace fabric::registry
