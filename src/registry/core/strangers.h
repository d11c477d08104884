// Replicas whose logs come from different lives of the plant.
#pragma once

#include "plant/plant.h"
#include "registry/log/log.h"

namespace fabric::registry {

// Who they are and what to do about it, or nothing.
std::string describe_strangers(const Plant& plant, const log::Status& log);

// Why a restart with other replicas has left this one unable to lead, and what to do about it, or nothing.
std::string describe_voters_left_out(const log::Status& log);

}  // namespace fabric::registry
