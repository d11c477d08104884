// What an operator is told of a route that is accepted, but may not be what was meant.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

inline void add_warning(std::string& warnings, std::string_view warning) {
  if (!warning.empty()) warnings.append(warnings.empty() ? "" : "; ").append(warning);
}

// Adds to `warning` if a breakaway that is scheduled for after `frame` could not play with what the route
// sets.
void warn_of_breakaways(const Context& context, const RouteRequest& route, FrameNumber frame,
                        std::string& warning);

// The same warning, if any, for the sources that play on, now that this route has been cancelled.
std::string warn_of_cancel(const Context& context, const RouteResult& route);

// For a locked destination. Adds to `warning` if an override puts other sources there before a saved salvo's
// take, which then yields. The route, for `frame`, is that take if it `yields`, and otherwise the override.
void warn_of_yielding(const Context& context, const RouteRequest& route, FrameNumber frame, bool yields,
                      std::string& warning);

// Of a node that was asked to hold a salvo's media, and has not said that it does.
std::string describe_unready(const Plant& plant, ProcessId node);

// Adds to `warning` if the route takes a picture away.
void warn_of_black(const Plant& plant, const State& state, const RouteRequest& route, std::string& warning);

}  // namespace fabric::registry
