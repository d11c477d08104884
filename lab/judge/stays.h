// When a process or destination must be at work, in a plant that is changed.
#pragma once

#include <array>

#include "lab/judge/hearing.h"

namespace fabric::lab {

// For a change to be decided, even through a failover, and a new node to start, lock its clock and get its
// flows.
inline constexpr Nanos kTimeToJoin = 5s;

// The changes by which the plant has had the fewest links, or the most, that it can have had in the window.
inline Changes fewest_links(Window window) { return {window.from - kTimeToJoin, window.until}; }
inline Changes most_links(Window window) { return {window.until, window.from - kTimeToJoin}; }

// What the links may be at one time. A change takes its removals up first, and then its additions.
inline std::array<Changes, 3> stages_at(TrueTime time) {
  return {{{time - kTimeToJoin, time - kTimeToJoin}, {time - kTimeToJoin, time}, {time, time}}};
}

inline Window stay_of(const Hearing& hearing, const std::map<std::uint32_t, Stay>& stays, std::uint32_t id) {
  Window window{TrueTime::min(), TrueTime::max()};
  const auto stay = stays.find(id);
  if (stay == stays.end()) return window;
  if (stay->second.added) window.from = hearing.measured.from + *stay->second.added + kTimeToJoin;
  if (stay->second.removed) window.until = hearing.measured.from + *stay->second.removed;
  return window;
}

}  // namespace fabric::lab
