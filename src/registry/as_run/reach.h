// How far back a snapshot's history stands in for the entries that a replica never applied.
#pragma once

#include "registry/state/state.h"

namespace fabric::as_run {

// The history has every salvo that played from then on. `open` are those that the replica had not seen end.
PlantTime history_whole_from(const registry::State& state, const std::map<SalvoKey, std::int64_t>& open);

// The history does not say what an edition removed. This is later than any that was asked for after
// `applied`.
PlantTime removals_whole_from(const registry::State& state, PlantTime applied);

}  // namespace fabric::as_run
