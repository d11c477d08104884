// An empty host cannot tell a new plant from a changed one that it has failed to reach. If it guessed, it
// could form a second plant beside the first, and confirm takes that are lost when the two meet.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// The hosts that must yet be heard to run this plant's file before it counts as founded. None once this host
// has joined a plant, or has been told that this one is new: `last_restart` is then set.
std::set<std::string> hosts_awaited(const Context& context, const std::function<PlantTime()>& last_restart);

// Why a replica that has a quorum can take no request yet, or nothing.
std::string why_unfounded(const Context& context, const std::function<PlantTime()>& last_restart);

}  // namespace fabric::registry
