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

// Casts doubt on the node, or on the path that it waited for, if it would have missed the `forecast` instant.
void score_forecast(Context& context, PlantTime forecast, ProcessId node, const pb::Ready& ready);

// Whether a node has been silent for so long that a salvo does not wait for it.
bool is_past_waiting_for(const Context& context, ProcessId node);

}  // namespace fabric::registry
