// When a process or destination must be at work, in a plant that is changed.
#pragma once

#include "lab/judge/hearing.h"

namespace fabric::lab {

// For a change to be decided, even through a failover, and a new node to start, lock its clock and get its
// flows.
inline constexpr Nanos kTimeToJoin = 5s;

// For the last frames that a node writes to be due.
inline constexpr Nanos kTimeToPart = 100ms;

inline Window stay_of(const Hearing& hearing, const std::map<std::uint32_t, Stay>& stays, std::uint32_t id) {
  Window window{TrueTime::min(), TrueTime::max()};
  const auto stay = stays.find(id);
  if (stay == stays.end()) return window;
  if (stay->second.added) window.from = hearing.measured.from + *stay->second.added + kTimeToJoin;
  if (stay->second.removed) window.until = hearing.measured.from + *stay->second.removed - kTimeToPart;
  return window;
}

}  // namespace fabric::lab
