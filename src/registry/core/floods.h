// Each take makes work for nodes and routers. Once any of them is short of CPU time, a user who floods the
// plant is held to a trickle, so that the flood costs that user's takes and not others' frames.
#pragma once

#include <set>
#include <string>
#include <unordered_map>

#include "control/steady.h"
#include "control/timeline.h"

namespace fabric::registry {

class Floods {
 public:
  struct Demand {
    std::string who;
    SalvoKey key = 0;
    std::int64_t routes = 0;
    bool is_strained = false;  // some node or router
    bool others_wait = false;  // for their answers, at this replica
  };

  bool refuses(SteadyTime now, const Demand& demand);
  void count(SteadyTime now, const std::string& who, std::int64_t routes);  // asked of another replica

 private:
  struct User {
    SteadyTime paid_off;  // when the routes that it has asked for will have been earned
    SteadyTime next_turn;
    bool is_held = false;
    std::set<SalvoKey> refused;
  };

  std::unordered_map<std::string, User> users_;
  SteadyTime next_sweep_;
};

}  // namespace fabric::registry
