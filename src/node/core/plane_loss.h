// Which planes have lately lost packets of which flows. Merging hides such loss until the other plane fails.
#pragma once

#include <map>

#include "base/io/counters.h"
#include "node/core/feed.h"

namespace fabric {

// A plane that skips packet numbers has not always lost them: they may come out of order, or as backfill
// after a join has moved, or the source may never have sent them. So a gap is a loss only if it is still open
// when its packets are past use, and the feed has had one of them some other way. One loss is an outage
// that is over, as when a router comes back. It takes a second to make the plane a lossy
// one. A flow without gaps costs nothing here.
class PlaneLoss {
 public:
  static constexpr Nanos kMemory = 10s;  // two losses this close make a plane lossy
  static constexpr Nanos kDoubt = 3s;    // until it has lost nothing for the span that `live` speaks of

  // A live packet that is not the next after `previous`, the latest that its plane delivered. Returns the
  // latest now.
  PacketNumber note_jump(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet);
  void note_backfill(FlowId flow, Plane plane, PacketNumber previous, PacketNumber packet);

  struct Subject {
    const Feed* feed = nullptr;  // null if the flow is no longer held
    Nanos useful_for{0};         // from the start of a packet's time
    ProcessId origin = 0;
  };

  // Judges the gaps that are past use. `find(flow)` gives a Subject.
  template <class Find>
  void settle(PlantTime now, Find find) {
    for (auto each = watches_.begin(); each != watches_.end();)
      each = settle(now, each->second, find(each->first)) ? std::next(each) : watches_.erase(each);
  }

  // A flow that has not yet been watched for kDoubt is not cleared of what its plane has done to others,
  // and silence clears nothing. Flows from one node share their doubt: one flow has too few datagrams to show
  // light loss soon.
  struct Watched {
    PlantTime since;
    PlantTime silent_at;  // when the plane was last found to bring nothing
  };
  bool is_losing(ProcessId origin, Plane plane, Watched watched, PlantTime now) const;
  void count(const CounterSink& sink) const;

 private:
  struct Range {
    PacketNumber first;
    PacketNumber end;
  };
  struct Leg {
    std::vector<Range> gaps;        // in order
    std::vector<Range> backfilled;  // ahead of live packets, so the jump that skips them is yet to come
    PacketNumber highest;           // as of the last jump
    PlantTime lost_at;
    bool lossy = false;  // as of then
  };
  using Watch = std::array<Leg, std::size(kPlanes)>;

  static bool fill(Leg& leg, PacketNumber packet);                   // false if it is in no gap
  bool settle(PlantTime now, Watch& watch, const Subject& subject);  // false if there is no more to watch

  std::map<FlowId, Watch> watches_;
  std::array<PlantTime, std::size(kPlanes)> lossy_at_{};  // for any flow, though it be held no longer
  std::map<ProcessId, std::array<PlantTime, std::size(kPlanes)>> lossy_from_;  // by source node
  std::array<std::uint64_t, std::size(kPlanes)> lost_{};
};

}  // namespace fabric
