// The plant as it really is, for the judge and the traffic. The product knows only what its file states.
#pragma once

#include "plant/plant.h"

namespace fabric::lab {

// Each link's timing takes in its hidden delay, and what a clock must allow for across it.
Plant as_built(Plant plant);

}  // namespace fabric::lab
