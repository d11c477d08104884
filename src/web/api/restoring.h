// What a restore would put in place of the routes and settings that the registry holds.
#pragma once

#include "plant/paths.h"
#include "web/api/backup_json.h"

namespace fabric::api {

std::string describe_lock(const Plant& plant, DestinationId id, const pb::Lock& lock);

// Sets `backup.rest.routes`. A destination that the backup does not fit, or would cut through a lock, is left
// whole: it keeps its route, its lock, its IS-05 parameters and the streams of the spare inputs that it
// plays. A locked third-party receiver keeps the sender that it plays.
void lay_backup_over(const Plant& plant, const registry::Salvaged& held, const StatusSnapshot& status,
                     const Paths& paths, bool override_locks, Backup& backup);

// One for each source that `after` would put on air though it is dead or drained.
std::vector<std::string> warn_of_sources(const Plant& plant, const StatusSnapshot& status,
                                         std::span<const Route> before, std::span<const Route> after);

// Names a link that `after` would overbook with every link up, and by more than `before` does, or that has
// no room for the cut on the `paths` of now. Empty if none.
std::string overbooking(const Plant& plant, const Paths& paths, std::span<const Route> before,
                        std::span<const Route> after);

}  // namespace fabric::api
