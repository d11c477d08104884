#include "lab/judge/floors.h"

#include <algorithm>

#include "lab/judge/distances.h"

namespace fabric::lab {

Floors::Floors(const Plant& plant, const Ledger& ledger, const Audience& audience)
    : plant_(plant), audience_(audience), paths_(plant), round_trips_(plant.processes.size()) {
  for (const StatusAnswer& answer : ledger.process_answers) {
    if (answer.leader) leaders_[answer.asked] = *answer.leader;
  }
}

Nanos Floors::delay(ProcessId from, ProcessId to) {
  if (round_trips_[from].empty()) round_trips_[from] = round_trips(plant_, from);
  return round_trips_[from][to] / 2;
}

ProcessId Floors::leader_at(TrueTime time) const {
  if (leaders_.empty()) return plant_.replicas.front();
  const auto later = leaders_.upper_bound(time);
  return (later == leaders_.begin() ? later : std::prev(later))->second;
}

Nanos Floors::by_the_log(ProcessId desk, ProcessId leader, ProcessId node) {
  Nanos least = Nanos::max();
  for (const ProcessId follower : plant_.replicas) {
    if (follower != leader || plant_.replicas.size() == 1)
      least = std::min(least, delay(leader, follower) + delay(follower, node));
  }
  return delay(desk, leader) + least;
}

// Its own node, and every process on its way to one that shows it.
std::vector<ProcessId> Floors::holders(FlowId flow, TrueTime time) {
  std::vector<ProcessId> found{plant_.flows[flow].node};
  const std::vector<ProcessId> nodes = audience_.nodes_showing(flow, time);
  for (const Plane plane : kPlanes) {
    held_.assign(plant_.processes.size(), false);
    for (ProcessId at : nodes) {
      while (const auto port = held_[at] ? std::nullopt : paths_.upstream(at, flow, plane)) {
        held_[at] = true;
        found.push_back(at);
        at = plant_.processes[at].ports[*port].peer;
      }
    }
  }
  return found;
}

Nanos Floors::of(const Salvo& salvo) {
  const ProcessId leader = leader_at(salvo.due);
  std::map<FlowId, std::vector<ProcessId>> hops;
  Nanos floor{0};
  for (const Take& take : salvo.takes) {
    if (!take.destination) continue;
    const ProcessId node = plant_.destinations[*take.destination].node;
    floor = std::max(floor, by_the_log(salvo.sent_from, leader, node));
    for (const FlowId flow : take.flows) {
      if (!plant_.has_flow(flow)) continue;
      if (!hops.contains(flow)) hops[flow] = holders(flow, salvo.due);
      Nanos nearest = Nanos::max();
      for (const ProcessId hop : hops[flow])
        nearest = std::min(nearest, delay(salvo.sent_from, hop) + delay(node, hop));
      floor = std::max(floor, nearest);
    }
  }
  return floor;
}

}  // namespace fabric::lab
