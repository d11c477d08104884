// Every replica applies every entry, again at each start, so one that cannot be applied would end them all
// for good. The leader checks each entry before it proposes it. Replicas check again before they apply it,
// since the state may have moved meanwhile.
#pragma once

#include "registry/state/state.h"

namespace fabric::registry {

// Whether it has the destination's levels, and flows that the catalog knows.
bool fits(const Timeline& timeline, std::size_t levels, std::size_t flow_count);

// Why the entry does not apply to this state, or nothing. An entry of a later format is not judged.
std::string_view flaw_in(const pb::Entry& entry, const State& state);

// Leaves an entry that changes nothing. A request's id is still decided by it, as refused.
void make_void(pb::Entry& entry, std::string_view cause);

// For an entry of the log that is next to be applied. This depends on the log alone, so replicas agree.
void void_if_flawed(pb::Entry& entry, const State& state);

}  // namespace fabric::registry
