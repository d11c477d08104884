#pragma once

#include "control/catalog.pb.h"
#include "plant/plant.h"

namespace fabric {

pb::Catalog make_catalog(const Plant& plant);

// Only the rows that the next edition adds or alters, for the log. A first route counts only as its
// destination is added, so one that differs later is left out.
pb::Catalog make_catalog_change(const Plant& running, const Plant& next);

// Of the whole catalog's bytes. Equal for two processes exactly when their ids mean the same.
std::uint64_t catalog_digest(const Plant& plant);
std::uint64_t first_catalog_digest(const Plant& plant);  // of the plant's first edition

}  // namespace fabric
