#include "launch/estimate.h"

#include <set>

#include "plant/paths.h"
#include "plant/timing.h"

namespace fabric::launch {
namespace {

// Rough costs in CPU seconds, from profiles of Larkspur.
constexpr double kPerBit = 0.045e-9;  // sent or received on a trunk
constexpr double kPerTick = 40e-6;
constexpr double kPerBitCaptured = 0.15e-9;
constexpr double kPerBitPlayed = 0.1e-9;

// Media memory, in backlog times of each stream. If too little is ready when a plant starts, page faults
// stall its processes, and the bursts that follow take far more.
constexpr double kKeptByForwarder = 1.15;  // with its index
constexpr double kKeptByFeed = 2;
constexpr double kTableBytes = 2 << 20;  // queues and the like, in a process that is not nearly idle

}  // namespace

Estimate estimate(const Plant& plant) {
  const double ticking = kPerTick / std::chrono::duration<double>(plant.tick).count();
  Estimate estimate{std::vector<double>(plant.links.size()), std::vector(plant.processes.size(), ticking),
                    std::vector<double>(plant.processes.size())};
  const double kept_per_bit = std::chrono::duration<double>(backlog_time(plant)).count() / 8;
  for (const Flow& flow : plant.flows) {
    const auto bits = static_cast<double>(trunk_bit_rate(flow.format));
    estimate.load[flow.node] += kPerBitCaptured * bits;
    estimate.memory[flow.node] += kKeptByForwarder * kept_per_bit * bits;
  }

  const Paths paths(plant);
  std::vector<bool> joined(plant.processes.size() * plant.flows.size() * std::size(kPlanes));
  const auto join = [&](ProcessId at, FlowId flow, Plane plane, double bits) {
    for (auto port = paths.upstream(at, flow, plane); port; port = paths.upstream(at, flow, plane)) {
      auto seen = joined[(at * plant.flows.size() + flow) * std::size(kPlanes) + static_cast<int>(plane)];
      if (seen) return;
      seen = true;
      const Port& hop = plant.processes[at].ports[*port];
      estimate.link_bits[hop.link] += bits;
      for (const ProcessId end : {at, hop.peer}) estimate.load[end] += kPerBit * bits;
      if (plant.processes[at].role == Role::router)
        estimate.memory[at] += kKeptByForwarder * kept_per_bit * bits;
      at = hop.peer;
    }
  };
  std::set<std::pair<ProcessId, FlowId>> feeds;
  for (const Destination& destination : plant.destinations) {
    for (const FlowId flow : destination.first_route) {
      if (flow == kNoFlow) continue;
      const auto bits = static_cast<double>(trunk_bit_rate(plant.flows[flow].format));
      estimate.load[destination.node] += kPerBitPlayed * bits;
      if (feeds.emplace(destination.node, flow).second)
        estimate.memory[destination.node] += kKeptByFeed * kept_per_bit * bits;
      for (const Plane plane : kPlanes) {
        if (destination.planes.has(plane)) join(destination.node, flow, plane, bits);
      }
    }
  }
  for (double& bytes : estimate.memory) bytes += std::min(bytes, kTableBytes);
  return estimate;
}

}  // namespace fabric::launch
