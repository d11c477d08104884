// The salvos whose leader waits for this node to say that it holds their media.
#pragma once

#include "control/channel.h"
#include "control/switching.h"
#include "control/timeline.h"

namespace fabric {

class ArmedSalvos {
 public:
  ArmedSalvos(const MediaAccess& media, Channel& channel) : media_(media), channel_(channel) {}

  // For a hint that asks. Then call await() for each of its routes.
  void begin(PlantTime now, ProcessId leader, const pb::Hint& hint);
  void await(DestinationId id, const Destination& destination, const Flows& flows);

  void poll(PlantTime now);           // answers for those that are ready
  void forget() { salvos_.clear(); }  // before a destination is removed

 private:
  struct Awaited {
    DestinationId destination = 0;
    FlowId flow = kNoFlow;
    FrameNumber from;
  };
  struct Salvo {
    ProcessId leader = 0;
    PlantTime not_before;
    pb::Ready answer;
    std::vector<Awaited> awaited;
  };

  bool is_ready(Salvo& salvo) const;

  const MediaAccess& media_;
  Channel& channel_;
  std::vector<Salvo> salvos_;
};

}  // namespace fabric
