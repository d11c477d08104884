// Sends each part of a join from wherever it reaches the source soonest.
//
// A hint may pass a router on its way to a node, whose join then comes back to that router. Told directly,
// the router joins at once, and for all the nodes in one message. Where the hint has a long link to cross,
// the near end is also told to offer the stream, so that the media crosses just behind the hint. The nodes'
// own joins come regardless, so a head start that is lost costs time and nothing else.
#pragma once

#include "registry/planning/context.h"
#include "registry/planning/plan.h"

namespace fabric::registry {

// A salvo for a later frame is joined in good time, and needs no backfill.
bool joins_at_once(const Context& context, const SalvoRequest& request);

// For the accepted routes of `plan` that need one, which will cut no sooner than `not_before`.
void send_head_starts(Context& context, const SalvoRequest& request, const Plan& plan, PlantTime not_before);

// From when `sender`'s hints and head starts leave until every accepted route's media is at its node, by the
// plant file.
Nanos time_for_media(Context& context, ProcessId sender, const SalvoRequest& request, const Plan& plan);

}  // namespace fabric::registry
