// The leader's second look at a drain or a change to the plant, for the takes that came after its replica's,
// and its look at a sender that comes after a drain.
#pragma once

#include "registry/core/registry.h"
#include "web/editions/drafts.h"

namespace fabric::editions {

void rejudge_changes(Registry& registry, Io& io, Drafts& drafts, LocalTime now);

}  // namespace fabric::editions
