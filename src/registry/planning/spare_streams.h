// Which stream a route to a spare input means, and when a spare may be given another.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/plan.h"
#include "registry/planning/under_way.h"

namespace fabric::registry {

// The state's ids must be the plant's, here and below.
StreamTag stream_of(const Context& context, FlowId flow);

// For each of the route's spares: the stream that the route names, or else the one that the spare has once
// the request has been applied.
StreamTags streams_meant(const Context& context, const SalvoRequest& request, const RouteRequest& route);

// Why the route would not give the stream that it means, as an undo's or a saved salvo's, or nothing.
std::string check_streams_meant(const Context& context, const SalvoRequest& request,
                                const RouteRequest& route);

// Why the spare may not have the setting yet, or nothing. It marks the plan if that is about to change.
std::string check_new_stream(const Context& context, const UnderWay& under_way, FlowId spare,
                             const SettingChange& change, Plan& plan);

// Likewise for the request's inputs that no route of it has.
std::string check_new_streams(const Context& context, const UnderWay& under_way, const SalvoRequest& request,
                              Plan& plan);

// The request's setting for that spare, or null.
const SettingChange* new_input(const Plant& plant, const SalvoRequest& request, FlowId flow);

// A destination plays what was captured a link offset ago. Before this time, that may be the stream which
// the spare had before, and a take would cut to marked frames.
PlantTime rid_of_last_stream(const Context& context, const SalvoRequest& request, FlowId flow,
                             const Destination& destination);

}  // namespace fabric::registry
