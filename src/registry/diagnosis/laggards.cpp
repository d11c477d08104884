#include "registry/diagnosis/laggards.h"

#include <fmt/format.h>

#include "plant/readiness.h"
#include "plant/timing.h"

namespace fabric::diagnosis {
namespace {

// Tables only grow, so an edition's sizes say what it has.
struct Laggard {
  std::size_t links = 0;
  std::size_t flows = 0;
  bool heard = false;  // if not, it may have taken up more since it last reported
};
using Laggards = std::map<ProcessId, Laggard>;

Laggards find_laggards(const StatusSnapshot& status) {
  const Plant& plant = status.plant();
  Laggards laggards;
  for (const ProcessId id : present(plant.processes)) {
    const registry::LatestReport& said = status.contents().latest[id];
    const bool heard = status.process(id).alive;
    if (plant.processes[id].role == Role::registry || (heard && said.edition >= plant.edition.number()))
      continue;
    laggards[id] = {
        std::min<std::size_t>(std::max(said.links, plant.edition.first.links), plant.links.size()),
        std::max(said.flows, plant.edition.first.flows), heard};
  }
  return laggards;
}

// The joins of one plant with certain links up, followed hop by hop.
class JoinTracer {
 public:
  struct Outcome {
    bool plays = true;
    std::optional<ProcessId> laggard;  // the first on the way
  };

  JoinTracer(const Plant& plant, Measurements measured, std::vector<bool> up)
      : plant_(plant), measured_(std::move(measured)), up_(std::move(up)) {}

  // Laggards that are not heard are taken to know `least_links`, and with any, every flow.
  Outcome follow(DestinationId id, const Route& route, const Laggards& laggards, std::size_t least_links) {
    const Destination& destination = plant_.destinations[id];
    Outcome outcome;
    std::vector<Transits> flows;
    for (const FlowId flow : whole_flows(route)) {
      if (!is_flow(flow)) continue;
      Transits& transits = flows.emplace_back(Transits{flow});
      for (const Plane plane : kPlanes) {
        if (!destination.planes.has(plane)) continue;
        const auto path = join(destination.node, flow, plane, laggards, least_links, outcome.laggard);
        if (path) transits.in_plane[static_cast<std::size_t>(plane)] = live_transit(plant_, flow, *path);
      }
      outcome.plays = outcome.plays && transits.fastest();
    }
    outcome.plays = outcome.plays && !readiness(plant_, destination, flows).unmet;
    return outcome;
  }

 private:
  // Processes whose maps differ can pass a join round in a circle.
  std::optional<std::vector<Port>> join(ProcessId at, FlowId flow, Plane plane, const Laggards& laggards,
                                        std::size_t least_links, std::optional<ProcessId>& met) {
    for (std::vector<Port> path; path.size() < plant_.processes.size(); at = path.back().peer) {
      std::size_t links = plant_.links.size();
      if (const auto found = laggards.find(at); found != laggards.end()) {
        const Laggard& laggard = found->second;
        const bool knows_more = !laggard.heard && least_links > 0;
        met = met.value_or(at);
        if (flow >= laggard.flows && !knows_more) break;
        links = knows_more ? std::max(laggard.links, least_links) : laggard.links;
      }
      if (at == plant_.flows[flow].node) return path;
      const std::optional<PortId> port = map_of(links).upstream(at, flow, plane);
      if (!port) break;
      path.push_back(map_of(links).inlet(at, plant_.processes[at].ports[*port]));
    }
    return std::nullopt;
  }

  const Paths& map_of(std::size_t links) {
    const auto [map, added] = maps_.try_emplace(links, plant_);
    if (!added) return map->second;
    map->second.set_measurements(measured_);
    for (LinkId id = 0; id < up_.size(); ++id) map->second.set_link_up(id, id < links && up_[id]);
    return map->second;
  }

  const Plant& plant_;
  Measurements measured_;
  std::vector<bool> up_;
  std::map<std::size_t, Paths> maps_;  // by how many links they have
};

// What the judgement keeps between routes.
struct Trial {
  const Plant& running;
  Laggards laggards;
  JoinTracer before;
  std::vector<JoinTracer> after;

  std::string object_to(DestinationId id, const Route& route) {
    const std::size_t all = running.links.size();
    // A route that needs more than a silent laggard last reported may play all the same. It is tried with the
    // least that would let it, since that has the fewest other paths.
    std::size_t least = 0;
    if (!before.follow(id, route, laggards, least).plays) {
      if (!before.follow(id, route, laggards, all).plays) return {};
      least = std::min<std::size_t>(running.edition.first.links, all);
      while (!before.follow(id, route, laggards, least).plays) ++least;
    }
    for (JoinTracer& joins : after) {
      const JoinTracer::Outcome outcome = joins.follow(id, route, laggards, least);
      if (outcome.plays) continue;
      const auto blamed =
          outcome.laggard ? outcome.laggard : before.follow(id, route, laggards, least).laggard;
      if (blamed) return describe(*blamed);
    }
    return {};
  }

  std::string describe(ProcessId laggard) const {
    const std::string& name = running.processes[laggard].name;
    if (laggards.at(laggard).heard)
      return fmt::format("\"{}\" has not taken up the change that added its source or its other path", name);
    return fmt::format(
        "\"{}\" is out of touch with the registry, and would have no path for it in the edition that it runs",
        name);
  }
};

}  // namespace

Admit admit_by_laggards(const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                        const Plant& next, std::optional<ProcessId> stopped) {
  const Plant& running = status.plant();
  Laggards laggards = find_laggards(status);
  if (laggards.empty()) return [](DestinationId, const Route&) { return std::string(); };

  // An added link comes up only once both of its ends know of it.
  const auto find_up = [&](const Plant& plant, std::optional<ProcessId> off, bool with_added) {
    std::vector<bool> up(plant.links.size());
    for (const LinkId id : present(plant.links)) {
      const bool added = id >= running.links.size();
      const auto works = [&](ProcessId end) {
        return end != off && !(end < running.processes.size() && status.is_drained(end)) &&
               !(added && laggards.contains(end));
      };
      up[id] = (added ? with_added : id >= links_up.size() || links_up[id] != 0) &&
               works(plant.links[id].a) && works(plant.links[id].b);
    }
    return up;
  };
  const Measurements& measured = status.contents().measured;
  JoinTracer before(running, measured, find_up(running, std::nullopt, false));
  std::vector<JoinTracer> after{{next, measured, find_up(next, stopped, false)}};
  if (next.links.size() > running.links.size())
    after.emplace_back(next, measured, find_up(next, stopped, true));
  return std::bind_front(
      &Trial::object_to,
      std::make_shared<Trial>(Trial{running, std::move(laggards), std::move(before), std::move(after)}));
}

bool has_laggards(const StatusSnapshot& status) { return !find_laggards(status).empty(); }

Admit admit_by_both(Admit first, Admit second) {
  return [first = std::move(first), second = std::move(second)](DestinationId id, const Route& route) {
    const std::optional<std::string> cause = first(id, route);
    return cause == "" ? second(id, route) : cause;
  };
}

}  // namespace fabric::diagnosis
