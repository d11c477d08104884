#include "clock/ranking.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "plant/cheapest.h"
#include "plant/region.h"

namespace fabric::clock {
namespace {

constexpr std::uint32_t kUnreached = 1 << 16;

std::vector<std::uint32_t> hops_from(const Plant& plant, ProcessId start) {
  std::vector<std::uint32_t> hops(plant.processes.size(), kUnreached);
  std::vector<ProcessId> queue{start};
  hops[start] = 0;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const Port& port : plant.processes[queue[next]].ports) {
      if (hops[port.peer] != kUnreached || plant.links[port.link].removed) continue;
      if (plant.processes[port.peer].remote) continue;
      hops[port.peer] = hops[queue[next]] + 1;
      queue.push_back(port.peer);
    }
  }
  return hops;
}

template <class Key>
std::vector<std::uint32_t> places(std::size_t count, Key key) {
  std::vector<ProcessId> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, key);
  std::vector<std::uint32_t> place(count);
  for (std::uint32_t index = 0; index < count; ++index) place[order[index]] = index;
  return place;
}

}  // namespace

std::vector<int> media_hops(const Plant& plant, ProcessId origin, Plane plane) {
  const auto step = [&](ProcessId at, const Port& port, int so_far) -> std::optional<int> {
    const Link& link = plant.links[port.link];
    const bool forwards =
        (at == origin || plant.processes[at].role == Role::router) && !plant.processes[port.peer].remote;
    return forwards && link.media && !link.removed && link.planes.has(plane) ? std::optional(so_far + 1)
                                                                             : std::nullopt;
  };
  std::vector<int> hops;
  for (const auto& way : cheapest_ways<int>(plant, origin, step)) hops.push_back(way ? way->cost : kFarAway);
  return hops;
}

Ranking::Ranking(const Plant& plant)
    : first_number_(plant.region ? (plant.region->number + 1) * kMaxProcesses : 0),
      nearest_(plant.processes.size(), kUnreached),
      reach_(plant.processes.size()) {
  const auto& processes = plant.processes;
  for (ProcessId source = 0; source < processes.size(); ++source) {
    if (processes[source].flows.empty() || processes[source].remote) continue;
    const std::vector<std::uint32_t> hops = hops_from(plant, source);
    for (ProcessId id = 0; id < processes.size(); ++id) {
      reach_[id] = std::max(reach_[id], hops[id]);
      nearest_[id] = std::min(nearest_[id], hops[id]);
    }
  }
  for (ProcessId id = 0; id < processes.size(); ++id) {
    if (processes[id].role != Role::router) reach_[id] += kUnreached;
    if (processes[id].remote) reach_[id] = 3 * kUnreached;
  }
  if (!reach_.empty()) radius_ = std::ranges::min(reach_);
  const auto priority = [&](ProcessId id) { return processes[id].clock.priority; };
  as_root_ = places(processes.size(), [&](ProcessId id) { return std::tuple(reach_[id], priority(id)); });
  as_founder_ = places(processes.size(), [&](ProcessId id) {
    return std::tuple(processes[id].remote, !processes[id].clock.host, priority(id), reach_[id]);
  });
}

}  // namespace fabric::clock
