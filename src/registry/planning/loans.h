// A spare input is lent while a destination on another node, or a third party, is routed to it. Its own node
// cannot see that.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

inline bool is_loan(const Plant& plant, DestinationId destination, FlowId flow) {
  return is_flow(flow) && plant.flows[flow].spare &&
         plant.flows[flow].node != plant.destinations[destination].node;
}

// Now, or by a take that waits, or one whose withdrawal its node has yet to confirm.
// The state's ids must be the plant's.
bool is_lent(const Context& context, FlowId spare);

// A node stops listening to a spare that nothing is routed to. So one that still has its stream is absent
// whether or not that is running, and only a take wakes it.
bool is_resting(const Context& context, FlowId flow);
Nanos time_to_wake(const Context& context, FlowId flow, const Destination& destination);

// A destination plays what was captured a link offset ago. Before this time, that may be the stream which
// an open spare had before its present one.
PlantTime rid_of_last_stream(const Context& context, FlowId flow, const Destination& destination);

// Likewise, from now, for a destination that a restore has routed to a spare. Its node may only just have
// heard of the spare's stream.
Nanos wait_to_put_back(const Context& context, DestinationId id);

// Whether a destination of its own node may have to be put back on it, which that node may not yet know.
bool is_owed(const Context& context, FlowId spare);

// Whether an operator's take waits for it, of which its node may not yet have heard.
bool is_awaited(const Context& context, FlowId spare);

// Why the request may not give a stream to a "*" source that was released and is still routed, or nothing.
std::string check_adoptions(const Context& context, const SalvoRequest& request);

class Loans {
 public:
  // By the node that lends them: the spares of each route, and when it first plays.
  using Together = std::map<ProcessId, std::map<std::vector<FlowId>, PlantTime>>;

  // The state's ids must be the plant's.
  void tell(const Context& context, ProcessId node, pb::Grant& grant);

 private:
  std::multimap<ProcessId, FlowId> spares_;  // by node
  FlowId looked_at_ = 0;  // the flows before this one are in `spares_` if they belong there
  std::set<FlowId> lent_;
  Together together_;
  std::pair<Era, Revision> as_of_;
};

}  // namespace fabric::registry
