#include "clock/outskirts.h"

#include <algorithm>

namespace fabric::clock {
namespace {

// A step forward shows as two late messages, and the second's stamp comes with a third. One more is for
// noise.
constexpr int kMessagesToShow = 4;
constexpr Nanos kUsualShowing = kMessagesToShow * kShortestBlip;

bool cannot_wait(const Plant& plant, ProcessId node) {
  return std::ranges::any_of(plant.processes[node].destinations, [&](DestinationId id) {
    return plant.destinations[id].link_offset < kUsualShowing && plant.destinations[id].levels.size() > 1;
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
    bool tight = false;
    for (ProcessId id = 0; id < from_inner.size(); ++id) {
      if (from_outer[id] >= from_inner[id]) continue;
      sources += plant.processes[id].flows.empty() ? 0 : 1;
      tight = tight || cannot_wait(plant, id);
    }
    return sources > 1 && tight;
  });
}

Nanos showing_around(const Plant& plant, const Assumptions& assumed, ProcessId node) {
  return cannot_wait(plant, node) ? kMessagesToShow * assumed.tick : kUsualShowing;
}

}  // namespace fabric::clock
