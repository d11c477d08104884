#include "registry/evidence/transit.h"

#include <boost/container/small_vector.hpp>

#include "control/timing.h"
#include "plant/cheapest.h"
#include "plant/timing.h"
#include "registry/evidence/timing.h"

namespace fabric::registry {

void Transit::list_hops() {
  hops_.clear();
  first_hops_.clear();
  for (ProcessId at = 0; at < plant_.processes.size(); ++at) {
    first_hops_.push_back(hops_.size());
    for (const Port& stated : plant_.processes[at].ports) {
      const Port port = paths_.inlet(at, stated);
      hops_.push_back({port.peer, port.peer_port, plant_.processes[port.peer].role == Role::router,
                       worst_delay(outbound(plant_, port)), worst_delay(inbound(plant_, port)),
                       least_inbound(plant_, port)});
    }
  }
}

const std::vector<Transit::Times>& Transit::from(ProcessId replica) {
  if (times_.empty() || version_ != paths_.control_version()) {
    times_.assign(plant_.processes.size(), {});
    list_hops();
  }
  version_ = paths_.control_version();
  std::vector<Times>& times = times_[replica];
  if (!times.empty()) return times;

  using Delays = std::pair<Nanos, Nanos>;  // the least, which decides the way, and the worst
  const auto step = [&](ProcessId at, const Port& port, Delays so_far) -> std::optional<Delays> {
    if (!paths_.link_up(port.link) || (at != replica && plant_.processes[at].role != Role::router)) return {};
    if (plant_.processes[port.peer].remote) return {};
    const Port measured = paths_.measured(port);
    return Delays{so_far.first + least_outbound(plant_, measured),
                  so_far.second + worst_delay(outbound(plant_, measured))};
  };
  for (const auto& way : cheapest_ways<Delays>(plant_, replica, step)) {
    const Nanos early = paths_.lean(times.size()).outputs_early;  // so its deadlines come that much sooner
    times.push_back(way ? Times{way->cost.first, way->cost.second + early} : Times{});
  }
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

// One node's takes cannot be split, and do not wait long for the sake of a replica that may fail.
Transit::Entry Transit::entry(ProcessId leader, std::span<const ProcessId> nodes) {
  struct Way {
    ProcessId replica;
    Nanos through;  // from the leader by this replica to the farthest node
  };
  boost::container::small_vector<Way, 5> ways;
  for (const ProcessId replica : plant_.replicas) {
    const auto there = between(leader, replica);
    if (!there) continue;
    Nanos onward{0};
    for (const ProcessId node : nodes) onward = std::max(onward, between(replica, node).value_or(0ns));
    ways.push_back({replica, *there + onward});
  }
  if (ways.empty()) return {commit(leader), commit(leader)};  // an edition has just removed that leader
  // Any replica's push will do. The leader's own waits for a follower, which may be the one that fails.
  const auto soonest_without = [&](std::optional<ProcessId> failed) {
    const Nanos committed = commit(leader, failed);
    Nanos soonest = Nanos::max();
    for (const auto& [replica, through] : ways) {
      // Of three replicas, a follower and the leader are a majority, so the follower need not be told.
      const bool knows_alone = replica != leader && voters_ <= 3;
      if (replica != failed)
        soonest = std::min(soonest, through + (knows_alone ? 2 * timing::kDiskSync : committed));
    }
    return soonest;
  };
  const Nanos soonest = soonest_without(std::nullopt);
  if (ways.size() < voters_ / 2 + 2) return {soonest, soonest};  // one more failure would stop the log
  Nanos assured = soonest;
  for (const Way& way : ways) assured = std::max(assured, soonest_without(way.replica));
  return {soonest, nodes.size() > 1 ? assured : std::min(assured, soonest + timing::kWorthwhile)};
}

bool Transit::are_far_apart(ProcessId replica, ProcessId other) {
  return at_least(replica, other) > timing::kWorthwhile;
}

Nanos Transit::commit(ProcessId leader, std::optional<ProcessId> failed) {
  boost::container::small_vector<Nanos, 4> trips;
  for (ProcessId follower : plant_.replicas) {
    const auto there = between(leader, follower);
    const auto back = between(follower, leader);
    if (follower != leader && follower != failed && there && back)
      trips.push_back(*there + *back + timing::kDiskSync);
  }
  std::ranges::sort(trips);
  const std::size_t needed = std::min(voters_ / 2, trips.size());
  return timing::kDiskSync + (needed == 0 ? 0ns : trips[needed - 1]);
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
