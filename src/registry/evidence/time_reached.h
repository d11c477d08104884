// How far the plant's time has got, by the dates of the log's entries. What has come due stays due, though
// the time goes back while no replica is running.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "control/timeline.h"
#include "control/timing.h"

namespace fabric::registry {

struct JumpBack {
  PlantTime from;
  Revision after = 0;  // the last entry before it
};

// Entries that were made while the plant's time ran on without a jump. Dates can be compared only within one.
struct Period {
  PlantTime founded;  // as in Clock::founded; 0 if an earlier release made them
  Revision first = 0;
  PlantTime latest;
};

struct TimeReached {
  PlantTime latest;  // since the jump
  JumpBack jump;     // the last
  std::vector<Period> periods{Period{}};

  // `founded` is given only if it may have changed.
  void note(PlantTime made, Revision revision, PlantTime founded, bool leapt) {
    constexpr std::size_t kMostPeriods = 64;  // a cue that has waited through more is of none
    if (made == PlantTime{}) return;
    if (founded == PlantTime{}) founded = present().founded;
    if (leapt || founded != present().founded || has_gone_back(made)) periods.push_back({founded, revision});
    if (periods.size() > kMostPeriods) periods.erase(periods.begin());
    periods.back().latest = std::max(present().latest, made);
    if (has_gone_back(made)) jump = {std::exchange(latest, made), revision - 1};
    latest = std::max(latest, made);
  }

  bool has_gone_back(PlantTime now) const { return now + timing::kLeastJump < latest; }

  const Period& present() const { return periods.back(); }

  Period period_of(Revision entry) const {
    const auto next = std::ranges::upper_bound(periods, entry, {}, &Period::first);
    return next == periods.begin() ? Period{} : next[-1];
  }

  // The last entry before the plant left the time that was founded then for another, or 0 if it never has.
  Revision left(PlantTime founded) const {
    for (std::size_t at = periods.size() - 1; at > 0; --at) {
      if (periods[at - 1].founded == founded && periods[at].founded != founded) return periods[at].first - 1;
    }
    return 0;
  }
};

}  // namespace fabric::registry
