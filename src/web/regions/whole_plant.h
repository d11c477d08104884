// Lets any replica take requests for any region. docs/regions.md says which are for the whole plant.
#pragma once

#include "web/api/front.h"
#include "web/regions/envoy.h"

namespace fabric::regions {

// `own` answers for this replica's region. What is only for that never waits for another.
web::Handler for_whole_plant(const api::Front& front, ProcessId self, Transport transport, web::Handler own);

}  // namespace fabric::regions
