#include "web/nmos_node/pairing.h"

#include <algorithm>
#include <utility>

namespace fabric::nmos_node {

FlowId leader_of(const Leaders& leaders, FlowId flow) {
  const auto found = leaders.find(flow);
  return found == leaders.end() ? flow : found->second;
}

Leaders pair_spares(std::span<const std::vector<FlowId>> routes, const Leaders& before,
                    const std::function<bool(FlowId)>& is_picture) {
  Leaders leaders;
  const auto join = [&](FlowId head, FlowId leader) {
    for (auto& [follower, its] : leaders) its = its == head ? leader : its;
    leaders[head] = leader;
  };
  for (const bool keeping : {true, false}) {
    for (const std::vector<FlowId>& route : routes) {
      for (const FlowId flow : route) {
        const FlowId leader = leader_of(leaders, route.front());
        const FlowId head = leader_of(leaders, flow);
        if (head == leader || (head != flow && (is_picture(head) || !is_picture(leader)))) continue;
        if (keeping && leader_of(before, flow) != leader_of(before, route.front())) continue;
        join(head, leader);
      }
    }
  }
  // A first level that is left with no picture goes to that of a later one, and so may give one to the next.
  for (bool joined = true; std::exchange(joined, false);) {
    for (const std::vector<FlowId>& route : routes) {
      const auto has_picture = [&](FlowId flow) { return is_picture(leader_of(leaders, flow)); };
      const auto guide = std::ranges::find_if(route, has_picture);
      for (const FlowId flow : route) {
        if (guide == route.end() || has_picture(flow)) continue;
        join(leader_of(leaders, flow), leader_of(leaders, *guide));
        joined = true;
      }
    }
  }
  return leaders;
}

bool plays_without(std::span<const std::vector<FlowId>> routes, FlowId spare, FlowId other) {
  return std::ranges::any_of(routes, [&](const std::vector<FlowId>& route) {
    return std::ranges::count(route, spare) != 0 && std::ranges::count(route, other) == 0;
  });
}

}  // namespace fabric::nmos_node
