#include "admission/trees.h"

#include <cassert>

#include "plant/timing.h"

namespace fabric {
namespace {

using Micros = std::chrono::microseconds;

std::uint64_t key(ProcessId at, FlowId flow, Plane plane) {
  return std::uint64_t{flow} << 32 | at << 1 | static_cast<unsigned>(plane);
}

std::int32_t micros(Nanos time) {
  return static_cast<std::int32_t>(std::chrono::floor<Micros>(time).count());
}

}  // namespace

FlowTrees::FlowTrees(const Plant& plant, const Paths& paths)
    : plant_(plant), paths_(paths), version_(paths.version()), loads_(plant.links.size() * 2) {
  for (const Link& link : plant.links) {
    const Nanos round_trip = worst_delay(link.a_to_b) + worst_delay(link.b_to_a);
    ways_.push_back({link.a, micros(worst_delay(link.a_to_b) + plant.tick), round_trip});
    ways_.push_back({link.b, micros(worst_delay(link.b_to_a) + plant.tick), round_trip});
  }
  for (FlowId id = 0; id < plant.flows.size(); ++id) {
    const Flow& flow = plant.flows[id];
    flows_.push_back({flow.node, micros(live_transit(plant, id, {})), trunk_bit_rate(flow.format)});
  }
  // Growing the table would stall a salvo.
  branches_.reserve(16 * plant.destinations.size());
}

void FlowTrees::refresh() {
  if (version_ == paths_.version()) return;
  version_ = paths_.version();
  std::vector<std::pair<std::uint64_t, Branch>> leaves;
  for (const auto& entry : branches_) {
    if (plant_.processes[static_cast<ProcessId>(entry.first) >> 1].role == Role::node)
      leaves.emplace_back(entry);
  }
  branches_.clear();
  loads_.assign(loads_.size(), 0);
  for (const auto& [id, leaf] : leaves) {
    for (const Use use : {Use::planned, Use::playing}) {
      const std::uint32_t count = leaf.holders[static_cast<int>(use)];
      if (count > 0) add(static_cast<ProcessId>(id) >> 1, id >> 32, static_cast<Plane>(id & 1), use, count);
    }
  }
}

FlowTrees::Way FlowTrees::way_in(ProcessId at, FlowId flow, Plane plane) const {
  const std::optional<PortId> port = paths_.upstream(at, flow, plane);
  if (!port) return kNoWay;
  const Way a_to_b = plant_.processes[at].ports[*port].link * 2;
  return ways_[a_to_b].from == at ? a_to_b + 1 : a_to_b;
}

void FlowTrees::add(ProcessId node, FlowId flow, Plane plane, Use use, std::uint32_t count) {
  attach(node, flow, plane, use, count);
}

// Returns the transit to `at`.
std::int32_t FlowTrees::attach(ProcessId at, FlowId flow, Plane plane, Use use, std::uint32_t count) {
  if (at == flows_[flow].node) return flows_[flow].start_us;
  const auto [entry, added] = branches_.try_emplace(key(at, flow, plane));
  Branch& branch = entry->second;
  if (added) branch.way = way_in(at, flow, plane);
  const Way way = branch.way;
  const bool first = (branch.holders[static_cast<int>(use)] += count) == count;
  if (!first || way == kNoWay) return branch.transit_us;
  const std::int32_t transit = attach(ways_[way].from, flow, plane, use, 1) + ways_[way].transit_us;
  if (added) {
    loads_[way] += flows_[flow].bit_rate;
    branches_[key(at, flow, plane)].transit_us = transit;  // `branch` may have moved
  }
  return transit;
}

void FlowTrees::remove(ProcessId node, FlowId flow, Plane plane, Use use) {
  for (ProcessId at = node; at != flows_[flow].node;) {
    const auto entry = branches_.find(key(at, flow, plane));
    assert(entry != branches_.end() && entry->second.holders[static_cast<int>(use)] > 0);
    Branch& branch = entry->second;
    if (--branch.holders[static_cast<int>(use)] > 0) return;
    const Way way = branch.way;
    const bool unused = branch.holders[0] + branch.holders[1] == 0;
    if (unused) branches_.erase(entry);
    if (way == kNoWay) return;
    if (unused) loads_[way] -= flows_[flow].bit_rate;
    at = ways_[way].from;
  }
}

std::optional<FlowTrees::Survey> FlowTrees::survey(ProcessId node, FlowId flow, Plane plane,
                                                   std::vector<Demand>& demands) const {
  const FlowFacts& facts = flows_[flow];
  Survey found;
  for (ProcessId at = node; at != facts.node; ++found.hops) {
    const auto entry = branches_.find(key(at, flow, plane));
    const bool reserved = entry != branches_.end();
    const Way way = reserved ? entry->second.way : way_in(at, flow, plane);
    if (way == kNoWay) return std::nullopt;
    if (reserved && entry->second.holders[static_cast<int>(Use::playing)] > 0) {
      found.transit += Micros{entry->second.transit_us};
      return found;
    }
    if (!reserved) demands.push_back({way, facts.bit_rate});
    found.transit += Micros{ways_[way].transit_us};
    found.round_trip += ways_[way].round_trip;
    at = ways_[way].from;
  }
  found.transit += Micros{facts.start_us};
  return found;
}

}  // namespace fabric
