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

// Whether a scheduled take falls due before this route of an undo would cut. The undo then waits for it.
bool passes_scheduled_take(const Context& context, const RouteResult& undo);

}  // namespace fabric::registry
