// The flows that destinations will have or not, as their takes cut or are called off. Scheduled takes are
// left out: they always have room for both.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

std::set<DestinationId> unsettled_destinations(const Context& context);  // and perhaps others
std::vector<Unsettled> unsettled_flows(const Context& context, DestinationId destination);

}  // namespace fabric::registry
