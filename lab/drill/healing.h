// After a simulated drill whose faults have all ended, requires that the plant is again as it was before
// them.
#pragma once

#include <set>

#include "lab/drill/drill.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

class Healing {
 public:
  Healing(const Plant& plant, const Drill& drill, Harness& harness);  // before the faults

  std::vector<Violation> await(const Plant& rerouted);  // see Injuries

 private:
  std::optional<Nanos> bound_of(ProcessId process);
  std::optional<boost::json::array> destinations(ProcessId replica);
  std::string ailment(const Plant& rerouted);

  const Plant& plant_;
  Harness& harness_;
  bool reroutes_;                      // for good, which may rightly leave a bound wider
  std::set<std::string> single_;       // destinations that one plane was too slow for from the start
  std::map<ProcessId, Nanos> bounds_;  // at first
};

}  // namespace fabric::lab
