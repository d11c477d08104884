// A request on its way to the leader. Its replica repeats it until it sees the entry, so the leader may drop
// it.
#pragma once

#include "registry/planning/plan.h"

namespace fabric::registry {

struct ForwardedRequest {
  std::shared_ptr<const SalvoRequest> request;
  bool cancel = false;
  std::uint64_t call = 0;
  std::optional<PlantTime> asked;
  std::optional<Hinted> hinted;
  SteadyTime expires = SteadyTime::max();  // no later than its client is told `unknown`
  ProcessId via = 0;                       // the replica that it came through

  // Its client has given up, and would not expect it to start now. Plant time counts too, since a step back
  // can hide a stall from the steady clock.
  bool has_expired(SteadyTime now, PlantTime time) const {
    return now >= expires || request->patience.is_past(time) ||
           (asked && time - *asked > timing::kRequestLife);
  }
};

}  // namespace fabric::registry
