// What a take does to each level of its destination: as foreseen, and as its node says that it went.
#pragma once

#include "registry/state/take_reports.h"

namespace fabric::registry {

inline constexpr const char* kReplaced = "it never played, since a later take cut first";

// Of the takes on this timeline that come before that one. Null if none sets the level.
const Take* last_to_set(const Timeline& timeline, const Take& before, std::uint32_t level);

// The levels that a take on this timeline sets, each from what the takes before it set.
std::vector<LevelChange> foresee(const Timeline& timeline, const Take& take);

// For a put-back that is not known to have played. Only its node knows which levels are astray, and to what.
std::vector<LevelChange> put_back_levels(const Flows& right);

// The same as `foresee`, each from `before`.
std::vector<LevelChange> level_changes(const Flows& before, const Flows& flows);

// Of a route that aired: whether its node restarted on it, and so cannot speak for the levels that it did not
// start on.
bool was_resumed(const RouteResult& route);

// Brings a route, with its levels as foreseen, to the state in which its node says that it ended.
void conclude(RouteResult& route, ReportedTake reported);

}  // namespace fabric::registry
