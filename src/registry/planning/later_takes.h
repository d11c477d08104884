// A region's own takes never wait for a salvo across regions. So by the time that its part is logged, takes
// that were asked for after it may have gone ahead, and it must not undo them.
#pragma once

#include "control/span.h"
#include "registry/planning/context.h"

namespace fabric::registry {

// Takes out of the part each level that a later take has set. Returns the places of the routes that are then
// left with none, which it refuses.
std::vector<std::size_t> yield_to_later_takes(const Context& context, const pb::Span& span,
                                              SalvoRequest& part);

// Whether a take for one of its destinations, asked for by `since`, still awaits its pick.
bool follows_open_take(const Context& context, const SalvoRequest& part, PlantTime since);

}  // namespace fabric::registry
