// After a simulated drill whose faults have all ended, requires that the plant is again as it was before
// them.
#pragma once

#include "lab/harness/harness.h"

namespace fabric::lab {

class Healing {
 public:
  Healing(const Plant& plant, Harness& harness);  // before the faults

  std::vector<Violation> await();

 private:
  std::optional<Nanos> bound_of(ProcessId process);
  std::string ailment();

  const Plant& plant_;
  Harness& harness_;
  std::map<ProcessId, Nanos> bounds_;  // at first
};

}  // namespace fabric::lab
