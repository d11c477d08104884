// Whether the hosts have the CPU time for a big salvo, whose destinations carry their old flows and their new
// ones until it has cut.
//
// The plant file does not say how fast a host is. So the work that is reserved on it is weighed before and
// after, and its measured share of the CPUs is taken to grow in proportion.
#pragma once

#include <map>
#include <optional>

#include "registry/planning/context.h"

namespace fabric::registry {

class CpuForecast {
 public:
  // Before its routes are reserved. One that is `armed` has fetched its flows already.
  CpuForecast(Context& context, const SalvoRequest& request, bool armed);

  bool is_in_doubt() const { return !before_.empty(); }

  struct Shortage {
    std::string of_salvo;
    std::string of_route;  // short, since the log has it once for each, and those hosts must carry the entry
  };
  std::optional<Shortage> shortage() const;  // after

 private:
  std::map<std::string, double> work_by_host() const;

  Context& context_;
  std::map<std::string, double> before_;  // empty if the salvo is sure to fit, or is not to be refused
};

}  // namespace fabric::registry
