// POST /debug/faults, by which a drill injects faults into a real process.
#pragma once

#include "base/io/web.h"
#include "host/runtime/loop.h"

namespace fabric::launch {

// Passes all other requests to `next`.
web::Handler with_fault_endpoint(const Plant& plant, runtime::Loop& loop, web::Handler next);

}  // namespace fabric::launch
