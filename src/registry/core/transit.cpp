#include "registry/core/transit.h"

#include <boost/container/small_vector.hpp>

#include "control/timing.h"
#include "plant/cheapest.h"
#include "plant/timing.h"

namespace fabric::registry {

const std::vector<Transit::Times>& Transit::from(ProcessId replica) {
  if (times_.empty() || version_ != paths_.version()) times_.assign(plant_.processes.size(), {});
  version_ = paths_.version();
  std::vector<Times>& times = times_[replica];
  if (!times.empty()) return times;

  using Delays = std::pair<Nanos, Nanos>;  // the least, which decides the way, and the worst
  const auto step = [&](ProcessId at, const Port& port, Delays so_far) -> std::optional<Delays> {
    if (!paths_.link_up(port.link) || (at != replica && plant_.processes[at].role != Role::router)) return {};
    const Impairment& way = outbound(plant_, port);
    return Delays{so_far.first + way.delay, so_far.second + worst_delay(way)};
  };
  for (const auto& way : cheapest_ways<Delays>(plant_, replica, step))
    times.push_back(way ? Times{way->cost.first, way->cost.second} : Times{});
  return times;
}

std::optional<Nanos> Transit::between(ProcessId replica, ProcessId to) { return from(replica)[to].most; }

Nanos Transit::at_least(ProcessId replica, ProcessId to) { return from(replica)[to].least; }

Nanos Transit::to_farthest_node(ProcessId replica) {
  Nanos longest{0};
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    if (plant_.processes[id].role == Role::node)
      longest = std::max(longest, between(replica, id).value_or(0ns));
  }
  return longest;
}

// A follower of three knows that an entry is committed once it has it. One of five waits for the leader's
// word.
Nanos Transit::entry(ProcessId leader, ProcessId node) {
  const Nanos committed = voters_ > 3 ? commit(leader) : 2 * timing::kDiskSync;
  Nanos longest = between(leader, node).value_or(0ns) + timing::kDiskSync;
  for (ProcessId follower : plant_.replicas) {
    const auto there = between(leader, follower);
    const auto onward = between(follower, node);
    if (follower != leader && there && onward) longest = std::max(longest, *there + *onward + committed);
  }
  return longest;
}

Nanos Transit::commit(ProcessId leader) {
  boost::container::small_vector<Nanos, 4> trips;
  for (ProcessId follower : plant_.replicas) {
    const auto there = between(leader, follower);
    const auto back = between(follower, leader);
    if (follower != leader && there && back) trips.push_back(*there + *back + timing::kDiskSync);
  }
  std::ranges::sort(trips);
  const std::size_t needed = std::min(voters_ / 2, trips.size());
  return timing::kDiskSync + (needed == 0 ? 0ns : trips[needed - 1]);
}

std::optional<ProcessId> Transit::ahead_of_join(ProcessId replica, ProcessId node, FlowId flow, Plane plane) {
  constexpr Nanos kWorthwhile = 1ms;
  const std::vector<Times>& times = from(replica);
  Nanos joined = times[node].most.value_or(0ns);
  for (ProcessId at = node; const auto upstream = paths_.upstream(at, flow, plane);) {
    const Port& port = plant_.processes[at].ports[*upstream];
    at = port.peer;
    joined += worst_delay(outbound(plant_, port));
    if (plant_.processes[at].role != Role::router) break;
    if (times[at].most && *times[at].most + kWorthwhile <= joined) return at;
  }
  return std::nullopt;
}

Nanos Transit::longest_round_trip() {
  Nanos longest{0};
  for (ProcessId a : plant_.replicas) {
    for (ProcessId b : plant_.replicas) {
      longest = std::max(longest, between(a, b).value_or(0ns) + between(b, a).value_or(0ns));
    }
  }
  return longest;
}

}  // namespace fabric::registry
