#include "launch/placement.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "plant/paths.h"
#include "plant/timing.h"

namespace fabric::launch {
namespace {

// Rough costs in CPU seconds, from profiles of Larkspur.
constexpr double kPerBit = 0.045e-9;  // sent or received on a trunk
constexpr double kPerTick = 40e-6;
constexpr double kPerBitCaptured = 0.15e-9;
constexpr double kPerBitPlayed = 0.1e-9;

constexpr double kLightest = 2;      // cores, for the whole host
constexpr double kFullest = 0.55;    // of one CPU
constexpr double kSpareShare = 0.2;  // of the CPUs, left for replicas, web servers and readers of the rings

struct Estimate {
  std::vector<double> link_bits;
  std::vector<double> load;  // by process
};

Estimate estimate(const Plant& plant) {
  const double ticking = kPerTick / std::chrono::duration<double>(plant.tick).count();
  Estimate estimate{std::vector<double>(plant.links.size()), std::vector(plant.processes.size(), ticking)};
  for (const Flow& flow : plant.flows)
    estimate.load[flow.node] += kPerBitCaptured * trunk_bit_rate(flow.format);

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
      at = hop.peer;
    }
  };
  for (const Destination& destination : plant.destinations) {
    for (const FlowId flow : destination.first_route) {
      if (flow == kNoFlow) continue;
      const auto bits = static_cast<double>(trunk_bit_rate(plant.flows[flow].format));
      estimate.load[destination.node] += kPerBitPlayed * bits;
      for (const Plane plane : kPlanes) {
        if (destination.planes.has(plane)) join(destination.node, flow, plane, bits);
      }
    }
  }
  return estimate;
}

struct Group {
  double load = 0;
  std::vector<ProcessId> members;
};

// Joins the ends of the busiest links first. A delayed link gains nothing, since its bytes go cold anyway.
std::vector<Group> group(const Plant& plant, std::span<const ProcessId> here, const Estimate& estimate) {
  std::vector<Group> groups(plant.processes.size());
  std::vector<std::size_t> group_of(plant.processes.size());
  std::iota(group_of.begin(), group_of.end(), 0);
  for (const ProcessId id : here) {
    if (plant.processes[id].role != Role::registry) groups[id] = {estimate.load[id], {id}};
  }
  std::vector<LinkId> links(plant.links.size());
  std::iota(links.begin(), links.end(), 0);
  std::ranges::stable_sort(links, std::greater(), [&](LinkId link) { return estimate.link_bits[link]; });
  for (const LinkId id : links) {
    const Link& link = plant.links[id];
    Group& a = groups[group_of[link.a]];
    Group& b = groups[group_of[link.b]];
    const bool gains = estimate.link_bits[id] > 0 && link.a_to_b.delay < plant.tick / 4;
    if (!gains || &a == &b || a.members.empty() || b.members.empty() || a.load + b.load > kFullest) continue;
    for (const ProcessId member : b.members) group_of[member] = group_of[link.a];
    a.members.insert(a.members.end(), b.members.begin(), b.members.end());
    a.load += std::exchange(b, {}).load;
  }
  std::erase_if(groups, [](const Group& one) { return one.members.empty(); });
  std::ranges::stable_sort(groups, std::greater(), &Group::load);
  return groups;
}

}  // namespace

std::map<ProcessId, int> place(const Plant& plant, std::span<const ProcessId> here,
                               std::span<const int> cpus) {
  const std::vector<Group> groups = group(plant, here, estimate(plant));
  std::vector<double> loads(static_cast<std::size_t>(cpus.size() * (1 - kSpareShare)));
  if (loads.empty()) return {};
  std::map<ProcessId, int> placed;
  for (const Group& one : groups) {
    const auto idlest = std::ranges::min_element(loads);
    if (*idlest > 0 && *idlest + one.load > kFullest) return {};
    *idlest += one.load;
    for (const ProcessId member : one.members) placed[member] = cpus[idlest - loads.begin()];
  }
  if (std::accumulate(loads.begin(), loads.end(), 0.0) < kLightest) return {};
  return placed;
}

}  // namespace fabric::launch
