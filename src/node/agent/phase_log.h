// Notes when this node had each salvo's hint, media and entry, for the replicas to show. Nothing is decided
// by it.
#pragma once

#include <deque>

#include "control/control.pb.h"
#include "control/switching.h"
#include "control/timeline.h"

namespace fabric {

class PhaseLog {
 public:
  explicit PhaseLog(const MediaAccess& media) : media_(media) {}

  // Each is called for every route of the salvo. It needs its flows from that frame on.
  void on_hint(PlantTime now, SalvoKey key, DestinationId destination, const Flows& flows, FrameNumber from);
  void on_entry(PlantTime now, SalvoKey key, DestinationId destination, const Flows& flows, FrameNumber from);

  void poll(PlantTime now);
  void forget_flows();  // before a destination is removed

  void survey(PlantTime now, std::uint64_t number);  // once for each report number
  void report(std::uint64_t since, pb::Report& report) const;

 private:
  struct Need {
    DestinationId destination = 0;
    FlowId flow = kNoFlow;
    FrameNumber from;
  };

  struct Salvo {
    SalvoKey key = 0;
    PlantTime began;
    PlantTime hint;  // these three are zero until then
    PlantTime media;
    PlantTime entry;
    std::vector<Need> needs;
    std::vector<DestinationId> hinted;
    bool changed = true;
    std::uint64_t reported = 0;  // the number of the first report to say so
  };

  Salvo& note(PlantTime now, SalvoKey key);
  void await(Salvo& salvo, DestinationId destination, const Flows& flows, FrameNumber from);

  const MediaAccess& media_;
  std::deque<Salvo> salvos_;
  bool fetching_ = false;  // for any of them
};

}  // namespace fabric
