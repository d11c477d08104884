// Revokes again the users whose revocation the log has lost, as in a forced recovery. Each process keeps such
// a revocation, and tells of it in its reports until the log has it.
#pragma once

#include "registry/core/request_tracker.h"

namespace fabric::registry {

void revoke_again(const Context& context, ProcessId from, const pb::Report& report, RequestTracker& tracker);

}  // namespace fabric::registry
