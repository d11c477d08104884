// What an operator is told of a route that is accepted, but may not be what was meant.
#pragma once

#include "registry/state/state.h"

namespace fabric::registry {

// Adds to `warning` if the route takes a picture away, as naming a source that has only audio does.
void warn_of_black(const Plant& plant, const State& state, const RouteRequest& route, std::string& warning);

}  // namespace fabric::registry
