// The last frame that each rescheduled take was given. A take leaves its timeline when it ends, so this is
// all that can tell a forced recovery its frame, if the log has lost both the new frame and the ending.
#pragma once

#include <deque>
#include <map>

#include "control/control.pb.h"
#include "control/timeline.h"

namespace fabric {

class NewFrames {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::NewFrame>;

  // The push that named the frame may have been lost, so a withdrawal repeats it.
  void note(const pb::Timeline& pushed) {
    for (const pb::Take& take : pushed.takes()) {
      if (take.reschedules() > 0) note({take.key(), pushed.destination()}, take.place() + take.delay());
    }
    for (const pb::Withdrawal& each : pushed.withdrawn()) {
      if (each.new_frame() != 0) note({each.key(), pushed.destination()}, each.new_frame());
    }
  }

  void note(const List& list) {
    for (const pb::NewFrame& each : list) note({each.key(), each.destination()}, each.frame());
  }

  void write(List& out) const {
    for (const TakeId& take : order_) {
      pb::NewFrame& each = *out.Add();
      each.set_key(take.first);
      each.set_destination(take.second);
      each.set_frame(frames_.at(take));
    }
  }

 private:
  using TakeId = std::pair<SalvoKey, DestinationId>;

  // Four for each destination of a large node, and 20 kB in a hand-over. The record of an older take says
  // that its frame is in doubt.
  static constexpr std::size_t kMostKept = 1024;

  void note(TakeId take, std::int64_t frame) {
    if (frames_.insert_or_assign(take, frame).second) order_.push_back(take);
    if (order_.size() <= kMostKept) return;
    frames_.erase(order_.front());
    order_.pop_front();
  }

  std::map<TakeId, std::int64_t> frames_;
  std::deque<TakeId> order_;  // oldest first
};

}  // namespace fabric
