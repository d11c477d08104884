// The link offset that a route may need, worked out from the manual's rules and rounded up.
//
// The product's own figure is exact, and can only count against it: a plane is too late if both say so.
#pragma once

#include <span>

#include "plant/paths.h"

namespace fabric::lab {

// How long after its own packets the confirmation may come that confirms a flow's clock. None on one clock.
Nanos wait_for_confirmation(const Plant& plant, std::span<const FlowId> route, FlowId flow);

// The planes that may bring the route too late by themselves.
PlaneSet late_planes(const Plant& plant, const Paths& paths, const Destination& destination,
                     std::span<const FlowId> route);

// Whether it may be too late even with each flow on its faster plane.
bool no_plane_is_in_time(const Plant& plant, const Paths& paths, const Destination& destination,
                         std::span<const FlowId> route);

}  // namespace fabric::lab
