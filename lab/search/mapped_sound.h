// Any scenario on the usual plant, told again with takes that name channels.
#pragma once

#include "lab/search/scenario.h"

namespace fabric::lab {

// With `may_widen` the sources become stereo. A story about a full link needs the load that it was written
// for.
Scenario with_mapped_sound(Scenario scenario, std::uint64_t seed, bool may_widen);

}  // namespace fabric::lab
