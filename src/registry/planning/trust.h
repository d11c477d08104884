// Whether a salvo's frame may be named from a forecast, or must wait until its nodes are ready.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/plan.h"

namespace fabric::registry {

// False if any accepted route has a node or a path that is in doubt.
bool trusts_forecast(Context& context, const SalvoRequest& request, const Plan& plan);

bool may_be_armed(const SalvoRequest& request, const Plan& plan);

// Adds the time to ask again for lost packets to each fetch that crosses a lossy link.
void allow_for_losses(Context& context, const SalvoRequest& request, Plan& plan);

// Whether a join for that flow goes beyond the destination's own site.
bool leaves_its_site(Context& context, DestinationId destination, FlowId flow);

}  // namespace fabric::registry
