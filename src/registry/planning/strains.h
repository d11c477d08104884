// Refuses takes for which the plant has no CPU time, so that they do not cost the programme that plays.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Returns any refusal of a take at `instant`. One that is `armed` has fetched its flows already.
std::string check_strain(Context& context, const RouteRequest& route, PlantTime instant, bool armed);

}  // namespace fabric::registry
