// Times each salvo's hint, entry and media at this node, so that the registry can name frames from them.
#pragma once

#include <deque>

#include "control/control.pb.h"
#include "control/switching.h"
#include "control/timeline.h"

namespace fabric {

class Arrivals {
 public:
  explicit Arrivals(const MediaAccess& media) : media_(media) {}

  // Each returns whether it is the first word of that salvo. Then call await() for each of its routes.
  bool on_hint(PlantTime now, SalvoKey key);
  bool on_push(PlantTime now, ProcessId replica, const pb::Push& push, bool is_news);
  void await(DestinationId destination, const Flows& flows, FrameNumber from);

  // Call it before and after backfill is stored. Live media is not timed: it comes when it is captured.
  // Returns whether the last awaited flow of a salvo that has missed is now here.
  bool look(PlantTime now, bool after_backfill);

  void forget_flows();  // before a destination is removed

  // Once for each report number, before the two that follow.
  void survey(PlantTime now, std::uint64_t number);
  void report(std::uint64_t since, pb::Report& report) const;
  void explain(PlantTime now, pb::TakeReport& take);

 private:
  struct Awaited {
    DestinationId destination = 0;
    FlowId flow = kNoFlow;
    FrameNumber from;
  };

  struct Watch {
    SalvoKey key = 0;
    PlantTime began;
    std::vector<Awaited> awaited;
    std::optional<PlantTime> fetched;  // the last of the flows so far

    // From the push that was least late.
    std::optional<pb::Forecast> forecast;
    PlantTime pushed;  // the first of them
    Nanos entry_late{0};
    Nanos behind{0};
    ProcessId replica = 0;

    bool missed = false;
    bool changed = false;
    std::uint64_t reported = 0;  // the number of the first report to say so
  };

  Watch* find(SalvoKey key);
  Watch& begin(PlantTime now, SalvoKey key);

  const MediaAccess& media_;
  std::deque<Watch> watches_;
};

}  // namespace fabric
