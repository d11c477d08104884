#include "clock/outskirts.h"

#include <algorithm>

#include "plant/timing.h"

namespace fabric::clock {
namespace {

bool has_offset_under(const Plant& plant, ProcessId node, Nanos offset) {
  return std::ranges::any_of(plant.processes[node].destinations, [&](DestinationId id) {
    return plant.destinations[id].times().shortest_from(plant.edition.made) < offset &&
           plant.destinations[id].has_several_levels();
  });
}

// Whether it leads out to two source nodes, and to a destination of several levels with a link offset under
// that.
bool leads_to_a_site(const Plant& plant, const Ranking& ranking, const Link& link, Nanos offset) {
  const auto is_router = [&](ProcessId id) { return plant.processes[id].role == Role::router; };
  if (!is_router(link.a) || !is_router(link.b) || ranking.reach(link.a) == ranking.reach(link.b))
    return false;
  const ProcessId inner = ranking.reach(link.a) < ranking.reach(link.b) ? link.a : link.b;
  const ProcessId outer = inner == link.a ? link.b : link.a;
  return std::ranges::any_of(kPlanes, [&](Plane plane) {
    if (!link.planes.has(plane)) return false;
    const std::vector<int> from_inner = media_hops(plant, inner, plane);
    const std::vector<int> from_outer = media_hops(plant, outer, plane);
    int sources = 0;
    bool plays = false;
    for (ProcessId id = 0; id < from_inner.size(); ++id) {
      if (from_outer[id] >= from_inner[id]) continue;
      sources += plant.processes[id].flows.empty() ? 0 : 1;
      plays = plays || has_offset_under(plant, id, offset);
    }
    return sources > 1 && plays;
  });
}

}  // namespace

std::vector<bool> sources_beside(const Plant& plant, const Ranking& ranking, ProcessId node) {
  std::vector<bool> beside(plant.processes.size());
  for (const Plane plane : kPlanes) {
    const std::vector<int> direct = media_hops(plant, node, plane);
    std::vector<int> by_middle(direct.size(), kFarAway);
    for (ProcessId middle = 0; middle < direct.size(); ++middle) {
      if (!ranking.is_central(middle) || direct[middle] == kFarAway) continue;
      const std::vector<int> onward = media_hops(plant, middle, plane);
      for (ProcessId id = 0; id < direct.size(); ++id)
        by_middle[id] = std::min(by_middle[id], direct[middle] + onward[id]);
    }
    for (ProcessId id = 0; id < direct.size(); ++id)
      beside[id] = beside[id] || (!plant.processes[id].flows.empty() && direct[id] < by_middle[id]);
  }
  return beside;
}

bool is_brisk(const Plant& plant, const Ranking& ranking, const Link& link) {
  return leads_to_a_site(plant, ranking, link, kUsualShowing);
}

bool borders_a_site(const Plant& plant, const Ranking& ranking, const Link& link) {
  return leads_to_a_site(plant, ranking, link, Nanos::max());
}

bool guards_a_site(const Plant& plant, const Ranking& ranking, ProcessId process, const Port& port) {
  if (ranking.reach(port.peer) >= ranking.reach(process)) return false;
  if (plant.processes[process].role == Role::router)
    return borders_a_site(plant, ranking, plant.links[port.link]);
  return std::ranges::any_of(plant.processes[port.peer].ports, [&](const Port& onward) {
    return ranking.reach(onward.peer) < ranking.reach(port.peer) &&
           borders_a_site(plant, ranking, plant.links[onward.link]);
  });
}

Nanos stated_spread(const Link& link) { return std::max(link.a_to_b.spread, link.b_to_a.spread); }

Nanos showing_around(const Plant& plant, const Ranking& ranking, const Assumptions& assumed, ProcessId node) {
  Nanos spread{0};
  for (std::vector<ProcessId> inward{node}; !inward.empty();) {
    const ProcessId at = inward.back();
    inward.pop_back();
    for (const Port& port : plant.processes[at].ports) {
      if (ranking.reach(port.peer) >= ranking.reach(at) || plant.processes[port.peer].role != Role::router)
        continue;
      spread = std::max(spread, stated_spread(plant.links[port.link]));
      if (std::ranges::count(inward, port.peer) == 0) inward.push_back(port.peer);
    }
  }
  if (!has_offset_under(plant, node, kUsualShowing)) return kUsualShowing + spread;
  return std::max(kMessagesToShow * assumed.tick, kShortestBlip) + spread;
}

}  // namespace fabric::clock
