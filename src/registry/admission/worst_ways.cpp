#include "registry/admission/worst_ways.h"

#include "plant/timing.h"

namespace fabric {

WorstWays::WorstWays(const Plant& plant, const Paths& paths)
    : version_(paths.version()), ways_(plant.processes.size()) {
  const auto in_us = [](Nanos time) {
    return static_cast<std::int32_t>(std::chrono::ceil<std::chrono::microseconds>(time).count());
  };
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    const bool is_router = plant.processes[id].role == Role::router;
    places_.push_back(is_router ? routers_.size() : kNoRouter);
    if (is_router) routers_.push_back(id);
    std::vector<Inlet>& inlets = inlets_.emplace_back();
    for (const Port& stated : plant.processes[id].ports) {
      const Link& link = plant.links[stated.link];
      if (!link.media || !paths.carries_media(stated.link) || !paths.may_pass(stated.peer, id)) continue;
      const Port port = paths.inlet(id, stated);
      inlets.push_back({port.peer, link.planes, in_us(worst_delay(inbound(plant, port)) + hop_time(plant)),
                        in_us(round_trip(plant, {&port, 1}))});
    }
  }
}

// The slowest by any neighbour that has the fewest hops, of those whose ways are known.
WorstWays::Way WorstWays::by_inlets(ProcessId origin, ProcessId to, Plane plane) const {
  Way way;
  for (const Inlet& inlet : inlets_[to]) {
    if (!inlet.planes.has(plane) || (inlet.peer != origin && places_[inlet.peer] == kNoRouter)) continue;
    const Way before =
        inlet.peer == origin ? Way{0} : ways_[origin][places_[inlet.peer]][static_cast<int>(plane)];
    if (before.transit_us < 0) continue;
    if (way.transit_us < 0 || before.hops + 1 < way.hops) way = {0, 0, before.hops + 1};
    if (before.hops + 1 > way.hops) continue;
    way.transit_us = std::max(way.transit_us, before.transit_us + inlet.transit_us);
    way.round_trip_us = std::max(way.round_trip_us, before.round_trip_us + inlet.round_trip_us);
  }
  return way;
}

void WorstWays::survey(ProcessId origin) {
  ways_[origin].resize(routers_.size());
  for (const Plane plane : kPlanes) {
    std::vector<ProcessId> reached{origin};  // nearest first, so all that lead to one are known by its turn
    std::vector<bool> seen(routers_.size());
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const ProcessId at = reached[next];
      if (at != origin) ways_[origin][places_[at]][static_cast<int>(plane)] = by_inlets(origin, at, plane);
      for (const Inlet& inlet : inlets_[at]) {
        if (!inlet.planes.has(plane) || places_[inlet.peer] == kNoRouter || seen[places_[inlet.peer]])
          continue;
        seen[places_[inlet.peer]] = true;
        reached.push_back(inlet.peer);
      }
    }
  }
}

std::optional<WorstWays::Way> WorstWays::between(ProcessId origin, ProcessId to, Plane plane) {
  if (origin == to) return Way{0};
  if (ways_[origin].empty()) survey(origin);
  const Way way = by_inlets(origin, to, plane);
  return way.transit_us < 0 ? std::nullopt : std::optional(way);
}

}  // namespace fabric
