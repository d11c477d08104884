// Whether one plane would bring a route too late by itself. Watching its packets cannot tell, since a frame
// may also wait for word of two clocks, and that has always come by the faster plane.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "plant/readiness.h"

namespace fabric {

class LatePlanes {
 public:
  bool leave_one(const Plant& plant, const Paths& paths, DestinationId destination,
                 std::span<const FlowId> route) {
    if (std::exchange(version_, paths.version()) != paths.version()) known_.clear();
    Known& known = known_[destination];
    if (!std::ranges::equal(known.route, route)) {
      const PlaneSet late = readiness(plant, paths, plant.destinations[destination], route).late;
      known = {{route.begin(), route.end()}, late.red != late.blue};
    }
    return known.one_left;
  }

 private:
  struct Known {
    Route route;
    bool one_left = false;
  };

  std::unordered_map<DestinationId, Known> known_;
  std::uint64_t version_ = 0;  // of the paths
};

}  // namespace fabric
