// A spare input is lent while a destination on another node is routed to it. Its own node cannot see that.
#pragma once

#include "registry/state/state.h"

namespace fabric::registry {

inline bool is_loan(const Plant& plant, DestinationId destination, FlowId flow) {
  return is_flow(flow) && plant.flows[flow].spare &&
         plant.flows[flow].node != plant.destinations[destination].node;
}

// Now, or by a take that waits. The state's ids must be the plant's.
std::set<FlowId> lent_spares(const Plant& plant, const State& state);

// Why the request may not give a stream to a "*" source that was released and is still routed, or nothing.
std::string check_adoptions(const Plant& plant, const State& state, const SalvoRequest& request);

class Loans {
 public:
  // The state's ids must be the plant's.
  void tell(const Plant& plant, const State& state, Era era, ProcessId node, pb::Grant& grant);

 private:
  std::multimap<ProcessId, FlowId> spares_;  // by node
  FlowId looked_at_ = 0;  // the flows before this one are in `spares_` if they belong there
  std::set<FlowId> lent_;
  std::pair<Era, Revision> as_of_;
};

}  // namespace fabric::registry
