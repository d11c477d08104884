// Takes need the leader's own contact with their nodes. So the lead goes to a replica that is in contact with
// every node that the leader hears in good time, and is clearly better off with one that the leader is not.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Those that are out of contact, or nearly. The gap keeps the lead from going round for one that is late to
// all.
std::vector<ProcessId> faint_nodes(const Context& context);

// Whether that replica says that it hears every node that this one hears, and as promptly.
bool hears_as_well(const Context& context, ProcessId replica);

class Earshot {
 public:
  // A replica that has heard more for longer than any report could be out of date. Call it while leading.
  std::optional<ProcessId> keener(const Context& context);

 private:
  SteadyTime looked_;
  std::set<ProcessId> lapsed_;                   // have been out of contact, and faint ever since
  std::map<ProcessId, SteadyTime> last_lapsed_;  // when each was last among those, if lately
  std::map<ProcessId, SteadyTime> keener_since_;
};

}  // namespace fabric::registry
