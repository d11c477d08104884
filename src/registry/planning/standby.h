// Keeps standby flows going to their routers, while the links on the way have capacity to spare. That takes
// the trip to the source out of a cold take. See journal/standby.md.
#pragma once

#include "control/steady.h"
#include "registry/planning/standby_lists.h"

namespace fabric::registry {

struct Context;

// Every replica works out the same lists. The leader sends them, and each router says which it has flowing.
class Standby {
 public:
  void take_edition() {
    followed_.reset();
    draft_.reset();
  }
  void poll(Context& context);
  void on_report(Context& context, ProcessId router, std::uint64_t flowing);

  bool is_flowing(ProcessId router, FlowId flow, Plane plane) const;

 private:
  struct Router {
    StandbyList list;
    bool has_room = false;
    bool may_hold_list = false;  // it reports none while some of the flows are stopped
    SteadyTime rests_until;
    std::uint64_t flowing = 0;

    std::uint64_t wanted() const { return has_room ? list.flows.digest() : 0; }
  };

  bool follow_paths(Context& context);
  bool has_room(Context& context, const Router& router) const;
  bool is_cheap(Context& context, Router& router) const;
  static void send(Context& context, ProcessId id, const Router& router);

  std::optional<std::pair<std::uint64_t, std::uint64_t>> followed_;  // the versions of paths and of drains
  std::optional<StandbyDraft> draft_;
  bool named_ = false;
  std::map<ProcessId, Router> routers_;
  std::vector<std::int64_t> loads_;  // by link, in bits a second
};

}  // namespace fabric::registry
