#include "node/core/congestion.h"

#include <algorithm>
#include <utility>

namespace fabric {
namespace {

// These weigh a plane against frames, and so hold on any plant.
constexpr Nanos kOneArrival = 20ms;  // what it stands for, and the most that a stall counts for
constexpr Nanos kFirstDebt = 60ms;   // of media that comes ever later
constexpr Nanos kLeastGrowth = 1ms;
constexpr Nanos kRelapseDebt = 15ms;
constexpr Nanos kFullDebt = 100ms;
constexpr int kForgiveness = 10;  // a debt grows if media is late for over a tenth of the time
constexpr Nanos kWary = 10s;
constexpr Nanos kSpan = 1s;
constexpr Nanos kLevel = 2ms;      // a queue fills or empties by more in that time
constexpr Nanos kAfterLoss = 60s;  // a long path has so little slack left that trying may cost frames again

}  // namespace

// Lateness that was level, and played, before any queue is the path's own. Afterwards it may be that of a
// link with no room for the other plane.
void Congestion::Usual::review(PlantTime now, bool queued) {
  if (abs(now - since) < kSpan) return;
  if (late == 0ns && !queued && !useless && abs(worst - worst_before) <= kLevel) late = worst;
  *this = {.late = late, .since = now, .worst_before = worst};
}

// A queue grows, which tells it from a longer path. Once found, it is caught again before it costs frames.
void Congestion::note(PlantTime now, FlowId flow, Nanos late, Nanos slack, Nanos waited) {
  if (late <= slack / 2) return;
  Watched& one = flows_[flow];
  one.usual.worst = std::max(one.usual.worst, late);
  one.usual.useless |= late > slack;
  if (one.congested_at) {
    if (late > slack && std::exchange(one.trying, false)) one.failed_at = now;
    const Nanos usual = abs(now - one.failed_at) < kAfterLoss ? 0ns : std::min(one.usual.late, slack);
    if (late > (usual + slack) / 2) one.late_at = now;
    return;
  }
  if (abs(now - std::exchange(one.seen_at, now)) > 2 * kOneArrival) one.worst = 0ns;
  one.useless = late - waited > slack;
  // The first flows to give up a plane may only stop the queue from growing.
  if (late <= one.worst && !(any_lately_ && one.useless)) return;
  one.worst = late + kLeastGrowth;
  one.late_at = now;
}

bool Congestion::review(PlantTime now) {
  // A clock that was ahead made media look late, and would come to those times again.
  const bool gone_back = reviewed_at_ - now > kOneArrival;
  const bool forgotten = gone_back && !std::exchange(flows_, {}).empty();
  const Nanos elapsed = std::clamp(now - std::exchange(reviewed_at_, now), 0ns, kOneArrival);
  bool changed = forgotten;
  const bool wary = std::exchange(any_lately_, false);
  for (auto next = flows_.begin(); next != flows_.end();) {
    const auto at = next++;
    Watched& one = at->second;
    one.usual.review(now, one.congested_at.has_value());
    const bool late = abs(now - one.late_at) < kOneArrival;
    one.debt = std::clamp(one.debt + (late ? elapsed : -elapsed / kForgiveness), 0ns, kFullDebt);
    const bool congested =
        one.congested ? one.debt > 0ns
                      : (one.useless || one.congested_at) && one.debt >= (wary ? kRelapseDebt : kFirstDebt);
    if (std::exchange(one.congested, congested) != congested) {
      changed = true;
      if (congested) one.debt = kFullDebt;
      one.trying |= !congested;
    }
    if (congested) one.congested_at = now;
    if (one.congested_at && abs(now - *one.congested_at) > kWary) one.congested_at.reset();
    any_lately_ |= one.congested_at.has_value();
    if (one.debt == 0ns && !one.congested_at && one.usual.worst + one.usual.worst_before == 0ns)
      flows_.erase(at);
  }
  return changed;
}

bool Congestion::is_late(PlantTime now, FlowId flow) const {
  const auto known = flows_.find(flow);
  return known != flows_.end() && abs(now - known->second.late_at) < kFullDebt;
}

bool Congestion::has(FlowId flow) const {
  const auto known = flows_.find(flow);
  return known != flows_.end() && known->second.congested;
}

}  // namespace fabric
