// A salvo's record without its routes. Nodes hold one for each of their takes, so that a forced recovery can
// put a lost salvo on record again.
#pragma once

#include "registry/state/history.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

class State;

void encode_heading(const Record& record, pb::Record& out);

// A lock on one destination stops the whole of a scheduled all-or-nothing salvo. So each of its nodes is told
// them all, in case it is the only one that a recovery can reach.
void list_needed(const State& state, const Record& record, pb::Record& heading);

// Every route keeps its place, since clients match an answer's routes to their own by that. Each is blank
// until its take is adopted.
SalvoResult decode_heading(const pb::Record& heading);

inline bool is_blank(const RouteResult& route) {
  return route.state == TakeState::unknown && route.destination == kNoDestination && route.name.empty();
}

// Leaving out those that are blank.
bool has_known_route_aired(const SalvoResult& salvo);

}  // namespace fabric::registry
