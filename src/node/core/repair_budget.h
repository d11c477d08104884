// How many packets a node may ask for again. When they are late because the plant is overloaded, asking adds
// to the load.
#pragma once

#include <map>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric {

// A flow that asks for more than is saved owes the rest, and waits alone. All that owe are paid alike, so no
// flow can spend another's share.
class RepairBudget {
 public:
  void earn(std::uint64_t packets_received, Nanos elapsed);
  bool allows(FlowId flow) const { return !debts_.contains(flow); }
  void spend(FlowId flow, double packets);

  // It is silent or has been let go, so what it asked for never came.
  void forgive(FlowId flow) { debts_.erase(flow); }

 private:
  double saved_ = 0;
  std::map<FlowId, double> debts_;
};

}  // namespace fabric
