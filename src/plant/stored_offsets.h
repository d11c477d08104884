// Changes of link offset as an edition's record and the registry's catalog hold them.
#pragma once

#include <vector>

#include "base/time/output_times.h"

namespace fabric {

void write_offset_change(const OffsetChange& change, auto& message) {
  message.set_frame(change.frame.value);
  message.set_before(change.before.count());
  message.set_after(change.after.count());
}

std::vector<OffsetChange> read_offset_changes(const auto& messages) {
  std::vector<OffsetChange> changes;
  changes.reserve(messages.size());
  for (const auto& each : messages)
    changes.push_back({FrameNumber{each.frame()}, Nanos{each.before()}, Nanos{each.after()}});
  return changes;
}

constexpr bool is_link_offset(Nanos time) {
  return kShortestLinkOffset <= time && time <= kLongestLinkOffset;
}

inline bool are_sound(std::span<const OffsetChange> changes) {
  return std::ranges::is_sorted(changes) && std::ranges::all_of(changes, [](const OffsetChange& change) {
           return change.frame.value >> 40 == 0 && is_link_offset(change.before) &&
                  is_link_offset(change.after);
         });
}

}  // namespace fabric
