// The Prometheus text format.
#pragma once

#include <map>

#include "registry/evidence/status.h"
#include "web/api/handlers.h"

namespace fabric::api {

using Counts = std::map<std::string, std::uint64_t>;

// On the machine's thread. Counts of one name are summed.
Counts gather_counts(const ProcessView& process, LocalTime now);

// `status` is a replica's, or null.
web::Response write_metrics(const Plant& plant, ProcessId self, const Counts& counts,
                            const StatusSnapshot* status);

}  // namespace fabric::api
