// The link offset that a route needs to lose no frame with one plane down: time for its media to come by the
// other, and for what that plane loses to be sent again. `check`, status, `why` and "auto" all ask here.
// journal/link-offset.md compares it with the least offsets that play clean.
#pragma once

#include <map>

#include "plant/readiness.h"

namespace fabric {

struct OffsetNeed {
  Nanos link_offset{0};      // in whole milliseconds; zero if no plane brings any of the route
  FlowId flow = 0;           // that needs the most,
  Plane plane = Plane::red;  // when it has only this plane
  Nanos arrival{0};          // the part that it needs when nothing is lost or late
  double loss = 0;           // along its path
  Nanos stall{0};            // the longest that a process on it keeps having
};

// Of one flow by one path. `stalls` is by process, or empty.
OffsetNeed need_on_path(const Plant& plant, const Paths& paths, std::span<const Nanos> stalls,
                        const Destination& destination, FlowId flow, Plane plane, bool two_clocks,
                        std::span<const Port> path);

// It remembers its answers, so it is for one thread, and for paths that do not change meanwhile.
class OffsetNeeds {
 public:
  OffsetNeeds(const Plant& plant, Paths paths) : plant_(plant), paths_(std::move(paths)) {}
  OffsetNeeds(const Plant& plant, const Measurements& measured,
              std::vector<Nanos> stalls);  // with every link up

  OffsetNeed of_route(const Destination& destination, std::span<const FlowId> route);

  // The most that any source needs which fits the destination and has a path to it, even in a breakaway.
  OffsetNeed of_reach(const Destination& destination);

 private:
  // Like flows of one node.
  struct Kind {
    FlowId flow = 0;
    Nanos sent{0};  // its arrival, before any link
  };
  // Destinations that take the same formats on the same planes.
  struct Audience {
    const Destination* model = nullptr;
    std::vector<Kind> kinds = {};
    bool two_clocks = false;
    std::map<ProcessId, OffsetNeed> needs = {};
  };
  enum class Worst : std::uint8_t { time, loss };
  using Costs = std::vector<std::optional<Nanos>>;  // by process

  Nanos stall_of(ProcessId process) const { return process < stalls_.size() ? stalls_[process] : 0ns; }
  Audience& audience_of(const Destination& destination);
  Nanos cost_of(const Port& inlet, Worst by) const;
  const Costs& costs_from(ProcessId origin, Plane plane, Worst by);
  std::vector<Port> worst_path(ProcessId at, ProcessId origin, Plane plane, Worst by);
  OffsetNeed on_path(const Destination& destination, FlowId flow, Plane plane, bool two_clocks,
                     std::span<const Port> path) const {
    return need_on_path(plant_, paths_, stalls_, destination, flow, plane, two_clocks, path);
  }
  OffsetNeed of_flow(const Destination& destination, FlowId flow, bool two_clocks);

  const Plant& plant_;
  Paths paths_;
  std::vector<Nanos> stalls_;                                     // by process, or none
  using Way = std::tuple<ProcessId, FlowId, Plane, Nanos, bool>;  // with the frame period, and `two_clocks`
  std::map<Way, OffsetNeed> ways_;
  std::vector<Audience> audiences_;
  std::vector<Costs> costs_;  // by origin, measure and plane
};

// For `check`, which has nothing measured: as if each link had been found to lose what its `loss` states.
Paths with_stated_loss(const Plant& plant, Paths paths);

// For example: with only the blue plane, the audio of "cam1" takes 23 ms to come, and 61 ms more to repair
// its 1% loss
std::string describe(const Plant& plant, const OffsetNeed& need);

}  // namespace fabric
