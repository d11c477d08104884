// How playout carries on from another process's.
#include <algorithm>

#include "node/core/playout.h"

namespace fabric {

// The old process may have written a frame for only some of a group.
void Playout::resume() {
  const auto next_of = [&](std::size_t index) { return outputs_[index].next; };
  for (const Group& laggard : std::exchange(laggards_, {})) outputs_[laggard.members.front()].lags = false;
  for (Group& group : groups_) {
    if (group.members.empty()) continue;
    begin_frame(group, next_of(std::ranges::min(group.members, {}, next_of)));
  }
}

void Playout::reopen_rings(const Plant& plant, ProcessId self) {
  ring_ = RingWriter(plant, self, io_);
  ring_.take_edition(plant, self);
  big_slots_.start_afresh();
  for (Output& output : outputs_) output.blank_slots = 0;
  rehearsing_ = false;
  frames_written_ = frames_marked_ = frames_skipped_ = 0;  // those of the rehearsal were never output
}

}  // namespace fabric
