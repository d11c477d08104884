// The few changes of a plant that are worth a line in a replica's own log.
#pragma once

#include "registry/evidence/chronicle.h"

namespace fabric::registry {

void announce(const Plant& plant, ProcessId self, Topic topic, const Event& event);

}  // namespace fabric::registry
