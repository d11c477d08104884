// Whether the plant file and the links' states already show that one plane could not play a route by itself.
#pragma once

#include <map>
#include <tuple>
#include <unordered_map>

#include "clock/ranking.h"
#include "plant/readiness.h"

namespace fabric {

class LonePlanes {
 public:
  // One would bring it too late, or leave the bounds of two of its clocks too wide.
  bool leave_one(const Plant& plant, const Paths& paths, ProcessId self, DestinationId destination,
                 std::span<const FlowId> route);

 private:
  enum class Asymmetry : std::uint8_t { declared, possible };

  struct Known {
    Route route;
    bool one_left = false;
  };

  bool would_mute(const Plant& plant, const Paths& paths, std::span<const FlowId> route, Nanos tolerance,
                  Plane plane);
  bool would_lean_too_far(const Plant& plant, const Paths& paths, const Destination& destination,
                          std::span<const FlowId> route, Plane plane);
  Nanos least_bound(const Plant& plant, const Paths& paths, ProcessId node, Plane plane, Asymmetry counted);

  std::unordered_map<DestinationId, Known> known_;
  std::map<std::tuple<ProcessId, Plane, Asymmetry>, Nanos> bounds_;
  Nanos loosest_host_{0};
  std::optional<clock::Ranking> ranking_;
  std::uint32_t edition_ = 0;
  std::uint64_t version_ = 0;  // of the paths
};

}  // namespace fabric
