// How each gateway stands, and what that means for an output.
#pragma once

#include "registry/diagnosis/why.h"

namespace fabric::diagnosis {

inline constexpr std::string_view kGatewayWords[] = {"stale", "live", "waiting", "listening", "calling"};
static_assert(std::size(kGatewayWords) == pb::GatewayReport::Status_ARRAYSIZE);

// What it last said, if that is proved to be recent. Otherwise it is stale, with the reason.
pb::GatewayReport gateway_status(const StatusSnapshot& status, const GatewayPlace& gateway);

// Of the gateways that make the route's sources, or that take the destination's output.
std::vector<Finding> gateway_troubles(const StatusSnapshot& status, const Destination& destination,
                                      std::span<const FlowId> route);

}  // namespace fabric::diagnosis
