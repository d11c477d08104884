// Each take makes work for nodes and routers. A user who floods the plant is held to a trickle at those that
// are short of CPU time, so that the flood costs that user's takes and not others' frames.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>

#include "control/salvo.h"
#include "control/steady.h"
#include "control/timeline.h"
#include "plant/paths.h"

namespace fabric::registry {

// The time in which a user earns so many routes, on a plant of so many destinations.
Nanos time_to_earn(std::int64_t routes, std::size_t destinations);

// Whether one of them is at either end of a route of the request, or on its way in either plane.
bool burdens_any(const Plant& plant, const Paths& paths, const SalvoRequest& request,
                 const std::set<ProcessId>& processes);

class Floods {
 public:
  struct Demand {
    std::string who;
    SalvoKey key = 0;
    Nanos cost{0};                        // by time_to_earn
    std::span<const ProcessId> strained;  // in the whole plant
    bool others_wait = false;             // for their answers, at this replica
    std::function<bool(const std::set<ProcessId>&)> burdens_any;
  };

  bool refuses(SteadyTime now, const Demand& demand);
  void count(SteadyTime now, const std::string& who, Nanos cost);  // asked of another replica

 private:
  struct User {
    SteadyTime paid_off;  // when the routes that it has asked for will have been earned
    SteadyTime next_turn;
    std::set<ProcessId> spared;  // those that have been strained during its flood
    std::set<SalvoKey> refused;
  };

  std::unordered_map<std::string, User> users_;
  SteadyTime next_sweep_;
};

}  // namespace fabric::registry
