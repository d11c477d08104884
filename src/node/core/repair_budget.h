// How many packets a node may ask for again. When they are late because the plant is overloaded, asking adds
// to the load.
#pragma once

#include <map>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric {

// An account that asks for more than is saved owes the rest, and waits alone. All that owe are paid alike, so
// none can spend another's share.
class RepairBudget {
 public:
  // A flow has two, so that packets which may be on their way, or were never sent, do not hold up those that
  // are plainly lost.
  enum class Kind : std::uint8_t { loss, outage };
  using Account = std::pair<FlowId, Kind>;

  void earn(std::uint64_t packets_received, Nanos elapsed);
  bool allows(Account account) const { return !debts_.contains(account); }
  void spend(Account account, double packets);

  // It is silent or has been let go, so what it asked for never came.
  void forgive(FlowId flow) {
    for (const Kind kind : {Kind::loss, Kind::outage}) debts_.erase({flow, kind});
  }

 private:
  double saved_ = 0;
  std::map<Account, double> debts_;
};

}  // namespace fabric
