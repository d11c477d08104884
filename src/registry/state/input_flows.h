// The flows that spare inputs' settings are for, by a catalog.
#pragma once

#include <map>

#include "control/timeline.h"
#include "registry/state/catalog.h"

namespace fabric::registry {

using TagsByKey = std::map<std::string, StreamTag, std::less<>>;  // by the key of an input's setting
using TagsByFlow = std::map<FlowId, StreamTag>;

// It leaves out those that are kUntagged.
TagsByFlow by_flow(const TagsByKey& inputs, const Catalog& catalog);

// Gives each level that has one of those flows, and no tag yet, that flow's. Returns whether there was one.
bool fill_in(StreamTags& tags, const Flows& flows, const TagsByFlow& streams);

}  // namespace fabric::registry
