// An undo is a salvo that takes each destination back to what played there before another salvo.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/under_way.h"

namespace fabric::registry {

// Returns why there is nothing to undo, if so.
std::string add_undo_routes(const Context& context, const UnderWay& under_way, SalvoRequest& request);

// Whether an undo skips this route only because its node has yet to say what played.
bool awaits_report(const RouteRequest& route);

// What one of those routes would change, for a dry run.
std::vector<LevelChange> preview_undo(const Context& context, const RouteRequest& route);

// Why a route must not be scheduled for `frame`, if it would cut ahead of a salvo whose undo is waiting. That
// undo's sources are fixed, and would no longer be what played before its salvo.
std::string check_ahead_of_undo(const Context& context, const RouteRequest& route, FrameNumber frame);

// Whether a scheduled take falls due before this route of an undo would cut. The undo then waits for it.
bool passes_scheduled_take(const Context& context, const RouteResult& undo);

}  // namespace fabric::registry
