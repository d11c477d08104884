// Generated content for a flow: the judge's test signal, or bars and tones for people.
#pragma once

#include <memory>

#include "base/media/input.h"
#include "plant/plant.h"

namespace fabric {

std::unique_ptr<Input> make_generator(const Plant& plant, FlowId flow, Signal signal);

}  // namespace fabric
