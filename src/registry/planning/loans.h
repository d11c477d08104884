// A spare input is lent while a destination on another node, or a third party, is routed to it. Its own node
// cannot see that.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

inline bool is_loan(const Plant& plant, DestinationId destination, FlowId flow) {
  return is_flow(flow) && plant.flows[flow].spare &&
         (plant.flows[flow].node != plant.destinations[destination].node ||
          plant.destinations[destination].twin);
}

// Null if it has never been given a stream. The state's ids must be the plant's, here and below.
SettingPtr input_setting(const Context& context, FlowId spare);

// What the timelines and the third parties have to do with some spares. A spare is busy unless it is `none`.
enum class SpareUse : std::uint8_t {
  none,
  settling,  // only takes that should be over name it, or a base that they replace, or a withdrawal
  routed,
};
SpareUse use_of(const Context& context, std::span<const FlowId> spares);

// A node stops listening to a spare that nothing is routed to. So one that still has its stream is absent
// whether or not that is running, and only a take wakes it.
bool is_resting(const Context& context, FlowId flow);
Nanos time_to_wake(const Context& context, FlowId flow, Rate rate);
Nanos time_to_fill(const Context& context, FlowId spare);  // its input buffer and its audio delay

class Loans {
 public:
  // By the node that lends them: the spares of each route, and when it first plays.
  using Together = std::map<ProcessId, std::map<std::vector<FlowId>, PlantTime>>;

  void tell(const Context& context, ProcessId node, pb::Grant& grant);

 private:
  std::multimap<ProcessId, FlowId> spares_;  // by node
  FlowId looked_at_ = 0;  // the flows before this one are in `spares_` if they belong there
  std::set<FlowId> lent_;
  std::map<FlowId, PlantTime> unsettled_;  // when the first take was due, of the timelines that name it
  Together together_;
  std::pair<Era, Revision> as_of_;
};

}  // namespace fabric::registry
