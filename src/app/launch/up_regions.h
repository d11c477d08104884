// `fabric up` for a file that names regions.
#pragma once

#include "app/launch/up.h"

namespace fabric::launch {

// Runs each region as `up --region NAME --dir DIR/NAME` would, in a process of its own, so that none waits
// for another. DIR/plant.json lists all their processes once they all play. Otherwise as run_up.
int run_up_regions(const UpOptions& options);

}  // namespace fabric::launch
