// Which planes have lately lost packets of which flows. Merging hides such loss until the other plane fails.
#pragma once

#include <map>

#include "base/io/counters.h"
#include "node/core/feed.h"

namespace fabric {

// A plane that skips packet numbers has not always lost them: they may come out of order, or as backfill
// after a join has moved, or the source may never have sent them. So a gap counts against its plane only if
// it is still open when its packets are overdue, and the feed has had one of them some other way. A flow
// without gaps costs nothing here.
class PlaneLoss {
 public:
  // A plane protects a flow again once it has lost none of it for this long: the span that `live` speaks of.
  static constexpr Nanos kDoubt = 3s;

  // A live packet that is not the next after `previous`, the last that its plane delivered.
  void note_jump(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet);
  void note_backfill(FlowId flow, Plane plane, PacketNumber packet);

  struct Subject {
    const Feed* feed = nullptr;  // null if the flow is no longer held
    Nanos overdue_after{0};      // from the start of a packet's time
  };

  // Judges the gaps that are overdue. `find(flow)` gives a Subject.
  template <class Find>
  void settle(PlantTime now, Find find) {
    for (auto each = watches_.begin(); each != watches_.end();)
      each = settle(now, each->second, find(each->first)) ? std::next(each) : watches_.erase(each);
  }

  bool is_losing(FlowId flow, Plane plane, PlantTime now) const;
  void count(const CounterSink& sink) const;

 private:
  struct Gap {
    PacketNumber first;
    PacketNumber end;
  };
  struct Leg {
    std::vector<Gap> gaps;  // in order
    PacketNumber highest;   // as of the last jump
    PlantTime lost_at;
  };
  using Watch = std::array<Leg, std::size(kPlanes)>;

  static void fill(Leg& leg, PacketNumber packet);
  bool settle(PlantTime now, Watch& watch, const Subject& subject);  // false if there is no more to watch

  std::map<FlowId, Watch> watches_;
  std::array<std::uint64_t, std::size(kPlanes)> lost_{};
};

}  // namespace fabric
