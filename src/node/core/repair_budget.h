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
  // A flow has three. Packets which may be on their way, or were never sent, must not hold up those that are
  // plainly lost. Nor must the debt for one burst hold up a lossy link's drops, each of which costs a frame.
  enum class Kind : std::uint8_t { drop, loss, outage };
  using Account = std::pair<FlowId, Kind>;

  void earn(std::uint64_t packets_received, Nanos elapsed);
  bool allows(Account account) const { return !debts_.contains(account); }
  static double price_at(double loss);  // of a packet, on a path that is measured to lose that share
  void spend(Account account, double packets);

  // It is silent or has been let go, so what it asked for never came.
  void forgive(FlowId flow) {
    for (const Kind kind : {Kind::drop, Kind::loss, Kind::outage}) debts_.erase({flow, kind});
  }

 private:
  double saved_ = 0;
  double lately_ = 0;  // the packets received in the last few seconds
  std::map<Account, double> debts_;
};

}  // namespace fabric
