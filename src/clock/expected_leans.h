// How far each node's clock will lean, as far as the plant file can tell.
#pragma once

#include "plant/paths.h"

namespace fabric::clock {

// With every link up and as long as it is stated to be. A running plant measures this instead.
Paths paths_with_expected_leans(const Plant& plant);

// Unless the file says otherwise, all of a real link's round trip may be one way. What is injected is even.
Nanos possible_asymmetry(const Link& link);

// The lean of a clock that may be out by this much more than any host's is stated to be.
Nanos lean_for(Nanos unsure);

}  // namespace fabric::clock
