// The pushes that a node has yet to take in. It does that on the thread that plays out, so a little at a
// time.
#pragma once

#include <deque>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric {

class Pushes {
 public:
  struct Waiting {
    ProcessId from = 0;
    pb::Push push;
    int taken = 0;  // timelines
    bool begun = false;
    bool first_notice = false;  // of its salvo
    bool incomplete = false;    // a timeline could not be filled out
    bool withdraws = false;
  };

  // A replica's answer to a report stands for all that it had sent, which keeps the queue short.
  void add(ProcessId from, pb::Push push) {
    std::erase_if(queue_, [&](const Waiting& each) {
      return !each.begun && each.from == from && each.push.since() >= push.since() &&
             each.push.revision() <= push.revision() && each.push.era().epoch() == push.era().epoch();
    });
    if (queue_.size() < kMostWaiting) queue_.push_back({from, std::move(push)});
  }

  bool empty() const { return queue_.empty(); }
  Waiting& front() { return queue_.front(); }
  void pop_front() { queue_.pop_front(); }

  void begin_again() {
    if (!empty()) front() = {front().from, std::move(front().push)};
  }

 private:
  static constexpr std::size_t kMostWaiting = 4096;  // a report fetches any that is lost

  std::deque<Waiting> queue_;
};

}  // namespace fabric
