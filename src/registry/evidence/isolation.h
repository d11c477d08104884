// Which routers and nodes can exchange no media with the rest of the plant.
#pragma once

#include <functional>
#include <span>

#include "plant/plant.h"

namespace fabric::registry {

// By process. The rest is the largest part that the links which are up still join.
std::vector<bool> find_isolated(const Plant& plant, std::span<const LinkId> down,
                                const std::function<bool(ProcessId)>& is_alive);

}  // namespace fabric::registry
