// Keeps standby sources flowing to their routers, while the links on the way have capacity to spare.
//
// It is off unless a source has `standby` in the plant file. It takes the trip to the source out of a cold
// take, but spends wide-area capacity on media that nobody watches. Turn it on for sources that must cut
// quickly and are seldom on air. See journal/standby.md.
#pragma once

#include <map>

#include "control/control.pb.h"
#include "plant/paths.h"

namespace fabric::registry {

struct Context;

// Every replica works out the same lists. The leader sends them, and each router says which it has flowing.
class Standby {
 public:
  void take_edition() { followed_.reset(); }
  void poll(Context& context);
  void on_report(Context& context, ProcessId router, std::uint64_t flowing);

  bool is_flowing(ProcessId router, FlowId flow, Plane plane) const;

 private:
  struct Router {
    pb::Standby list;  // sorted
    std::vector<LinkId> links;
    bool has_room = false;
    std::uint64_t flowing = 0;

    std::uint64_t wanted() const { return has_room ? list.digest() : 0; }
  };

  void make_lists(const Context& context);
  static void send(Context& context, ProcessId id, const Router& router);

  std::optional<std::pair<std::uint64_t, std::uint64_t>>
      followed_;  // the version of the paths, and of the drains
  std::map<ProcessId, Router> routers_;
  std::vector<std::int64_t> loads_;  // by link, in bits a second
};

}  // namespace fabric::registry
