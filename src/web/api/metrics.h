// The Prometheus text format.
#pragma once

#include <map>

#include "registry/evidence/status.h"
#include "web/api/handlers.h"

namespace fabric::api {

struct Counts {
  using ById = std::map<std::string_view, std::vector<std::pair<std::uint32_t, std::uint64_t>>>;

  std::map<std::string, std::uint64_t> totals;
  ById flows, destinations;
};

// On the machine's thread. Counts of one name are summed.
Counts gather_counts(const ProcessView& process, LocalTime now);

// `status` is a replica's, or null.
web::Response write_metrics(const Plant& plant, ProcessId self, const Counts& counts,
                            const StatusSnapshot* status);

}  // namespace fabric::api
