// The least time that a take can have, from the plant's delays alone, with every link up.
#pragma once

#include "lab/judge/audience.h"
#include "lab/judge/ledger.h"
#include "plant/paths.h"

namespace fabric::lab {

class Floors {
 public:
  Floors(const Plant& plant, const Ledger& ledger, const Audience& audience);

  // For its slowest route, the longer of two ways from the operator to the destination: by the nearest hop
  // that has each flow, and by the leader and a follower. Waiting for the frame is not counted.
  Nanos of(const Salvo& salvo);

 private:
  Nanos delay(ProcessId from, ProcessId to);
  ProcessId leader_at(TrueTime time) const;
  Nanos by_the_log(ProcessId desk, ProcessId leader, ProcessId node);
  std::vector<ProcessId> holders(FlowId flow, TrueTime time);

  const Plant& plant_;
  const Audience& audience_;
  Paths paths_;
  std::map<TrueTime, ProcessId> leaders_;        // as status showed them
  std::vector<std::vector<Nanos>> round_trips_;  // by process, once needed
  std::vector<bool> held_;                       // by process, within holders()
};

}  // namespace fabric::lab
