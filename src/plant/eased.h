// Transits with some of what was measured taken off.
#pragma once

#include "plant/readiness.h"

namespace fabric {

// By up to `leeway` for each link's figure and each lean. With kFigureStep, that is their rounding.
Transits eased(const Paths& paths, const Destination& destination, const Transits& measured, Nanos leeway);

}  // namespace fabric
