#include "lab/judge/distances.h"

#include <algorithm>
#include <set>

#include "plant/cheapest.h"

namespace fabric::lab {
namespace {

constexpr Nanos kNoWay = 1h;

template <class Cost>
std::vector<Cost> least_costs(const Plant& plant, ProcessId from, Cost no_way, const auto& cost) {
  const auto step = [&](ProcessId at, const Port& port, Cost so_far) { return so_far + cost(at, port); };
  std::vector<Cost> costs;
  for (const auto& way : cheapest_ways<Cost>(plant, from, step))
    costs.push_back(way ? std::min(way->cost, no_way) : no_way);
  return costs;
}

bool is_router(const Plant& plant, ProcessId id) { return plant.processes[id].role == Role::router; }

}  // namespace

Nanos round_trip(const Link& link) {
  return link.a_to_b.steady + link.b_to_a.steady +
         (link.injected.a_to_b.jitter + link.injected.b_to_a.jitter) / 2;
}

std::vector<Nanos> round_trips(const Plant& plant, ProcessId from) {
  return least_costs(plant, from, kNoWay, [&](ProcessId at, const Port& port) {
    return at == from || is_router(plant, at) ? round_trip(plant.links[port.link]) : kNoWay;
  });
}

Nanos longest_round_trip(const Plant& plant) {
  Nanos longest{0};
  for (const ProcessId replica : plant.replicas) {
    const std::vector<Nanos> trips = round_trips(plant, replica);
    for (ProcessId id = 0; id < trips.size(); ++id) {
      if (trips[id] < kNoWay && !plant.processes[id].remote) longest = std::max(longest, trips[id]);
    }
  }
  return longest;
}

// Time passes through a node or replica only where no routers will do.
const std::vector<int>& ClockWays::costs_from(ProcessId from) const {
  std::vector<int>& costs = costs_[from];
  if (!costs.empty()) return costs;
  return costs = least_costs(plant_, from, 1'000'000, [&](ProcessId at, const Port& port) {
           return is_router(plant_, at) && is_router(plant_, port.peer) ? 1 : 100;
         });
}

// The routers with the fewest hops to the furthest source.
const std::vector<ProcessId>& ClockWays::roots() const {
  if (!roots_.empty()) return roots_;
  std::map<ProcessId, int> furthest;
  for (ProcessId source = 0; source < plant_.processes.size(); ++source) {
    if (plant_.processes[source].flows.empty()) continue;
    const std::vector<int> hops =
        least_costs(plant_, source, 1'000'000, [](ProcessId, const Port&) { return 1; });
    for (ProcessId id = 0; id < hops.size(); ++id) {
      if (is_router(plant_, id)) furthest[id] = std::max(furthest[id], hops[id]);
    }
  }
  for (const auto& [id, hops] : furthest) {
    if (!roots_.empty() && hops < furthest[roots_[0]]) roots_.clear();
    if (roots_.empty() || hops == furthest[roots_[0]]) roots_.push_back(id);
  }
  return roots_;
}

bool ClockWays::passes(std::span<const FlowId> route, ProcessId process) const {
  std::set<ProcessId> sources;
  for (const FlowId flow : route) {
    if (plant_.has_flow(flow)) sources.insert(plant_.flows[flow].node);
  }
  const std::vector<int>& onward = costs_from(process);
  const auto lies_beyond = [&](const Port& port) {
    const std::vector<int>& direct = costs_from(port.peer);
    const auto lies_toward = [&](ProcessId end) { return direct[process] + onward[end] == direct[end]; };
    return std::ranges::any_of(sources, lies_toward) || std::ranges::any_of(roots(), lies_toward);
  };
  return sources.contains(process) || std::ranges::any_of(sources, [&](ProcessId source) {
           return std::ranges::any_of(plant_.processes[source].ports, lies_beyond);
         });
}

}  // namespace fabric::lab
