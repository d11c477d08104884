// What a node has told the other replicas of its takes, for a leader that cannot hear it. They show that to
// operators, so the leader must not act as if nobody knew.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

class Hearsay {
 public:
  explicit Hearsay(Context& context) : context_(context) {}

  // Asks the other replicas, unless they have just been asked, and no sooner than `since`. True once they
  // have all answered, or have had time to.
  bool inquire(ProcessId node, SteadyTime since);

  // Whether every replica that may have heard from the node in that much of the past has said what it heard.
  bool is_complete(ProcessId node, Nanos past) const;

  void on_message(ProcessId replica, const pb::Hearsay& message);
  void forget() { inquiries_.clear(); }

  // `accepted` unless some replica has heard that the take is on air.
  ReportedTake of(DestinationId destination, const Take& take) const;

 private:
  struct Answer {
    SteadyTime asked;
    SteadyTime started;  // the replica, at the latest
    TakeReports reports;
  };
  struct Inquiry {
    SteadyTime began;
    std::map<ProcessId, Answer> answers;  // by replica
  };

  void answer(ProcessId leader, const pb::Hearsay& question);

  Context& context_;
  std::map<ProcessId, Inquiry> inquiries_;  // by node
};

}  // namespace fabric::registry
