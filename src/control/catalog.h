#pragma once

#include "control/catalog.pb.h"
#include "plant/plant.h"

namespace fabric {

pb::Catalog make_catalog(const Plant& plant);

// Equal for two processes exactly when their ids mean the same.
std::uint64_t catalog_digest(const pb::Catalog& catalog);
std::uint64_t first_catalog_digest(const Plant& plant);  // of the plant's first edition

}  // namespace fabric
