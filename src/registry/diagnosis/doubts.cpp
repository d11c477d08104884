#include "registry/diagnosis/doubts.h"

#include <fmt/format.h>

namespace fabric::diagnosis {
namespace {

using registry::describe_unadopted;

bool could_play(const Plant& plant, const Process& node, const Flow& flow) {
  return std::ranges::any_of(node.destinations, [&](DestinationId id) {
    return std::ranges::any_of(plant.destinations[id].levels, [&](const Level& level) {
      // A channel map lets any sound feed any other.
      return (flow.format.essence == Essence::audio && level.format.essence == Essence::audio) ||
             can_feed(flow.format, level.format);
    });
  });
}

// `goes` says which flows are no more, and `after` has the ways of the rest.
std::string disturbed_source(const Plant& plant, ProcessId node, const Paths& after,
                             const std::function<bool(FlowId)>& goes) {
  const Paths before(plant);
  for (const FlowId flow : present(plant.flows)) {
    const auto moves = [&](Plane plane) {
      const std::vector<Port> way = before.path(node, flow, plane);
      return !way.empty() &&
             !std::ranges::equal(way, after.path(node, flow, plane), {}, &Port::link, &Port::link);
    };
    if ((goes(flow) || std::ranges::any_of(kPlanes, moves)) &&
        could_play(plant, plant.processes[node], plant.flows[flow])) {
      return describe_unadopted(plant.processes[node],
                                fmt::format("may be playing \"{}\"", plant.source_of(flow).name));
    }
  }
  return {};
}

}  // namespace

std::string drain_touches_unadopted(const StatusSnapshot& status, ProcessId process) {
  const Plant& plant = status.plant();
  for (const ProcessId node : status.contents().unadopted) {
    Paths after(plant);
    for (const Port& port : plant.processes[process].ports) after.set_link_up(port.link, false);
    std::string cause =
        disturbed_source(plant, node, after, [&](FlowId flow) { return plant.flows[flow].node == process; });
    if (!cause.empty()) return cause;
  }
  return {};
}

std::string change_touches_unadopted(const StatusSnapshot& status, const Plant& next, bool force) {
  const Plant& running = status.plant();
  const auto flow_goes = [&](FlowId flow) { return next.flows[flow].removed; };
  // A shorter link offset may be too short for what it plays.
  const auto is_at_risk = [&](DestinationId id) {
    return next.destinations[id].removed ||
           next.destinations[id].link_offset < running.destinations[id].link_offset;
  };
  for (const ProcessId id : status.contents().unadopted) {
    if (force && next.processes[id].removed) continue;
    const Process& node = running.processes[id];
    if (std::ranges::any_of(node.destinations, is_at_risk))
      return describe_unadopted(node, "its destinations may be in use or locked");
    if (!force && std::ranges::any_of(node.flows, flow_goes))
      return describe_unadopted(node, "its senders may be enabled");
    if (std::string cause = disturbed_source(running, id, Paths(next), flow_goes); !cause.empty())
      return cause;
  }
  return {};
}

std::string stray_removed(const registry::PossibleRoutes& possible, const Plant& next, bool force) {
  const bool goes = next.destinations[possible.destination].removed;
  if (goes && force) return {};
  for (const Flows& flows : possible.strays()) {
    for (const FlowId flow : flows) {
      if (!is_flow(flow) || !(goes || next.flows[flow].removed)) continue;
      return fmt::format(R"("{}" may be playing "{}", or cut to it: its node has yet to confirm a cancel)",
                         possible.plant.destinations[possible.destination].name,
                         possible.plant.source_of(flow).name);
    }
  }
  return {};
}

registry::InUse strays_removed(const StatusSnapshot& status, const Plant& next, bool force) {
  registry::InUse found;
  for (const DestinationId id : present(status.plant().destinations)) {
    std::string cause = stray_removed(status.possible_routes(id), next, force);
    if (cause.empty()) continue;
    found = {std::move(cause), status.age(status.speaker(id)) <= timing::kContact};
    if (!found.settling) break;
  }
  return found;
}

}  // namespace fabric::diagnosis
