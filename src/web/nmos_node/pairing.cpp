#include "web/nmos_node/pairing.h"

#include <algorithm>

namespace fabric::nmos_node {

Leaders pair_spares(std::span<const std::vector<FlowId>> routes, const Leaders& before,
                    const std::function<bool(FlowId)>& is_picture) {
  Leaders leaders;
  const auto leader_of = [](const Leaders& by, FlowId flow) {
    const auto found = by.find(flow);
    return found == by.end() ? flow : found->second;
  };
  for (const bool keeping : {true, false}) {
    for (const std::vector<FlowId>& route : routes) {
      for (const FlowId flow : route) {
        const FlowId leader = leader_of(leaders, route.front());
        const FlowId head = leader_of(leaders, flow);
        if (head == leader || (head != flow && (is_picture(head) || !is_picture(leader)))) continue;
        if (keeping && leader_of(before, flow) != leader_of(before, route.front())) continue;
        for (auto& [follower, its] : leaders) its = its == head ? leader : its;
        leaders[head] = leader;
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
