// The plant as it really is, for the judge and the traffic. The product knows only what its file states.
#pragma once

#include "plant/paths.h"

namespace fabric::lab {

// Each link's timing takes in its hidden delay.
Plant as_built(Plant plant);

// For such a plant: with the leans that its hidden delays force on the nodes' clocks.
Paths paths_as_built(const Plant& plant);

}  // namespace fabric::lab
