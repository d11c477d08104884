// Why a take may not have a flow, whatever its destination.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Nothing unless it is known to be absent.
std::string absence(const Context& context, FlowId flow);

// Returns any refusal. `force` makes an absence a warning.
std::string check_source(const Context& context, FlowId flow, bool force, std::string& warning);

// Whether its media should come: it is not known to be absent, or out of the destination's reach.
bool is_expected(Context& context, DestinationId destination, FlowId flow);

}  // namespace fabric::registry
