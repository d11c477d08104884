#include "node/core/congestion.h"

#include <algorithm>
#include <utility>

namespace fabric {
namespace {

// These weigh a plane against frames, and so hold on any plant.
constexpr Nanos kOneArrival =
    20ms;  // it stands for this long, and so a stall of any length counts for no more
constexpr Nanos kFirstDebt = 60ms;  // of media that came too late to play
constexpr Nanos kLeastGrowth = 1ms;
constexpr Nanos kRelapseDebt = 30ms;
constexpr Nanos kFullDebt = 100ms;
constexpr int kForgiveness = 10;  // a debt grows if media is late for over a tenth of the time
constexpr Nanos kWary = 10s;

}  // namespace

// A queue grows, which tells it from a longer path. Once found, it is caught again before it costs frames.
void Congestion::note(PlantTime now, ProcessId origin, Nanos late, Nanos slack) {
  if (late <= slack / 2) return;
  const auto known = origins_.find(origin);
  if (known != origins_.end() && known->second.congested_at) {
    known->second.late_at = now;
  } else if (late > slack) {
    Origin& late_one = origins_[origin];
    if (abs(now - std::exchange(late_one.lost_at, now)) > 2 * kOneArrival) late_one.worst = 0ns;
    if (late <= late_one.worst) return;
    late_one.worst = late + kLeastGrowth;
    late_one.late_at = now;
  }
}

bool Congestion::review(PlantTime now) {
  const Nanos elapsed = std::clamp(now - std::exchange(reviewed_at_, now), 0ns, kOneArrival);
  bool changed = false;
  for (auto& [id, origin] : origins_) {
    const bool late = abs(now - origin.late_at) < kOneArrival;
    origin.debt = std::clamp(origin.debt + (late ? elapsed : -elapsed / kForgiveness), 0ns, kFullDebt);
    const bool congested = origin.congested
                               ? origin.debt > 0ns
                               : origin.debt >= (origin.congested_at ? kRelapseDebt : kFirstDebt);
    if (std::exchange(origin.congested, congested) != congested) {
      changed = true;
      if (congested) origin.debt = kFullDebt;
    }
    if (congested) origin.congested_at = now;
    if (origin.congested_at && abs(now - *origin.congested_at) > kWary) origin.congested_at.reset();
  }
  std::erase_if(origins_, [&](const auto& each) {
    const Origin& origin = each.second;
    return origin.debt == 0ns && !origin.congested_at && abs(now - origin.lost_at) > 2 * kOneArrival;
  });
  return changed;
}

bool Congestion::is_late(PlantTime now, ProcessId origin) const {
  const auto known = origins_.find(origin);
  return known != origins_.end() && abs(now - known->second.late_at) < kFullDebt;
}

bool Congestion::has(ProcessId origin) const {
  const auto known = origins_.find(origin);
  return known != origins_.end() && known->second.congested;
}

}  // namespace fabric
