// Gives a big salvo's joins a head start.
//
// A hint may pass a router on its way to a node, whose join then comes back to that router. Told directly,
// the router joins at once, and for all the nodes in one message. Nothing rests on it: the joins come
// regardless.
#pragma once

#include "registry/core/planner.h"

namespace fabric::registry {

// For the accepted routes of `plan`, which will cut no sooner than `not_before`.
void send_head_starts(Context& context, const SalvoRequest& request, const Plan& plan, PlantTime not_before);

}  // namespace fabric::registry
