// When each registered node was last heard, by any replica. Like all evidence, it stays out of the log.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/steady.h"

namespace fabric::nmos {

inline constexpr Nanos kCollectAfter = 12s;

class Leases {
 public:
  void hear(const std::string& node, SteadyTime now) { heard_[node] = now; }
  void forget(const std::string& node) { heard_.erase(node); }
  void clear() { heard_.clear(); }

  // Heartbeats may have gone unheard until now, so every node starts its period again.
  void note_deafness(SteadyTime now) { deaf_until_ = now; }

  Nanos age(const std::string& node, SteadyTime now) const {
    const auto found = heard_.find(node);
    return found == heard_.end() ? 0ns : now - found->second;
  }

  std::vector<std::string> lapsed(SteadyTime now) const {
    std::vector<std::string> nodes;
    for (const auto& [node, heard] : heard_) {
      if (now - std::max(heard, deaf_until_) >= kCollectAfter) nodes.push_back(node);
    }
    return nodes;
  }

 private:
  std::map<std::string, SteadyTime> heard_;
  SteadyTime deaf_until_;
};

}  // namespace fabric::nmos
