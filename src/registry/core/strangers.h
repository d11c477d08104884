// Replicas whose logs come from different lives of the plant.
#pragma once

#include "plant/plant.h"
#include "registry/log/log.h"

namespace fabric::registry {

// Who they are and what to do about it, or nothing.
std::string describe_strangers(const Plant& plant, const log::Status& log);

// Why a restart with other replicas, or a late epoch, keeps this one from leading, and what to do, or
// nothing.
std::string describe_need_of_recovery(const log::Status& log);

}  // namespace fabric::registry
