// Works out which flows each router would keep on standby: those that the plant file names, or if it names
// none, those that come from far. See journal/standby.md.
#pragma once

#include <map>

#include "control/control.pb.h"
#include "plant/paths.h"

namespace fabric::registry {

struct StandbyList {
  pb::Standby flows;          // sorted
  std::vector<LinkId> links;  // that they cross
};

struct StandbyLists {
  bool named = false;  // by the plant file
  std::map<ProcessId, StandbyList> of_router;
  std::vector<std::int64_t> loads;  // of all the lists, by link, in bits a second
};

// It goes over a few flows at a time, since a large plant's would hold up the takes.
class StandbyDraft {
 public:
  // Every path to a destination passes one of `ends`.
  StandbyDraft(const Plant& plant, std::vector<ProcessId> ends);

  // Returns the lists once they are whole. The plant must be the same edition throughout.
  std::optional<StandbyLists> advance(const Plant& plant, const Paths& paths);

 private:
  // From one node, by the plane that is quicker to the farthest end.
  struct Distances {
    Plane plane = Plane::red;
    std::vector<std::optional<Nanos>> to;  // by process
  };

  const Distances& distances_from(const Plant& plant, const Paths& paths, ProcessId node);
  void add_named(const Plant& plant, const Paths& paths, FlowId flow, Plane plane);
  void add_if_far(const Plant& plant, const Paths& paths, FlowId flow);
  void keep(const Plant& plant, const Paths& paths, std::span<const ProcessId> routers, FlowId flow,
            Plane plane);

  std::vector<ProcessId> ends_;
  std::map<ProcessId, Distances> distances_;
  FlowId next_ = 0;
  StandbyLists lists_;
};

}  // namespace fabric::registry
