// For how long each flow is known to have been absent without a break. A node that starts asks, since its own
// media cannot tell a source that is dead from one that has yet to come, nor say when it died.
#pragma once

#include <map>

#include "registry/evidence/evidence.h"

namespace fabric {
class Paths;
}

namespace fabric::registry {

class Absences {
 public:
  Absences(const Plant& plant, const Evidence& evidence, const Paths& paths)
      : plant_(plant), evidence_(evidence), paths_(paths) {}

  void hear(ProcessId from, const pb::Report& report);  // once the evidence has taken it in
  void poll();
  void answer(const pb::Report& report, pb::Grant& grant) const;

 private:
  bool is_unlinked(ProcessId node) const;
  Nanos absent_for(FlowId flow) const;

  const Plant& plant_;
  const Evidence& evidence_;
  const Paths& paths_;
  std::map<ProcessId, std::vector<std::pair<FlowId, Nanos>>> reported_;
  std::map<ProcessId, SteadyTime> unlinked_since_;
  SteadyTime polled_;
};

}  // namespace fabric::registry
