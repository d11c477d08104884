// Which spare inputs are kept in step: those that a destination plays together, whatever their sources.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "plant/plant.h"

namespace fabric::nmos_node {

using Leaders = std::map<FlowId, FlowId>;  // by each spare that follows one, which itself follows none

FlowId leader_of(const Leaders& leaders, FlowId flow);  // or itself

// Each of `routes` lists the spares that are played together, its picture first. A spare keeps the leader
// that it had for as long as some route has both, and otherwise takes that of its first route. Those that
// follow no picture go together to the first that any of them is played with.
Leaders pair_spares(std::span<const std::vector<FlowId>> routes, const Leaders& before,
                    const std::function<bool(FlowId)>& is_picture);

// Whether one of the routes has that spare without the other.
bool plays_without(std::span<const std::vector<FlowId>> routes, FlowId spare, FlowId other);

}  // namespace fabric::nmos_node
