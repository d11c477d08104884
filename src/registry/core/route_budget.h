// How fast one replica passes on big salvos, for each client and for each node.
//
// Each route fetches flows and their past, and its old ones run on for a moment. That comes out of the time
// and room that running programme needs, so a client that sends without pause is made to wait.
#pragma once

#include <map>

#include "control/salvo.h"
#include "control/steady.h"

namespace fabric::registry {

class RouteBudget {
 public:
  // Returns when the salvo may go on, and charges for it. Nothing, and no charge, if that is after `latest`.
  // While the plant is `crowded`, a route costs more.
  std::optional<SteadyTime> reserve(const Plant& plant, SteadyTime now, SteadyTime latest,
                                    const SalvoRequest& request, bool crowded);

 private:
  // When each will have paid for all that it has had.
  std::map<std::string, SteadyTime> clients_;
  std::map<ProcessId, SteadyTime> nodes_;
};

}  // namespace fabric::registry
