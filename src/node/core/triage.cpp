#include "node/core/triage.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric {
namespace {

constexpr double kNoticed = 0.02;   // of the frames: one a second, on each output
constexpr double kBrimFull = 0.88;  // of the CPUs, from where turns wait for each other
constexpr Nanos kRelief = 600ms;    // which ends a spell of pressure

// A node under unbroken pressure sheds all that it has of one priority within this. So by then, nodes that
// share its CPUs have none of that left, and it need not ask them.
constexpr int kSteps = 12;
constexpr Nanos kSweep = (kSteps + 1) * Triage::kPeriod;

// If the cause is outside the plant, shedding may not help. So while most frames are clean, it keeps this
// much of what it was delivering.
constexpr double kKeptOfClean = 0.75;

constexpr Nanos kRelapse = 3s;  // after a return
constexpr Nanos kLongestAbsence = 64s;
constexpr Nanos kForgiven = 10s;
constexpr double kMarkStep = 0.06;
constexpr double kLowestMark = 0.68;
constexpr std::chrono::duration<double> kMarkMemory = 60s;  // for each step back up
constexpr double kYielded = 0.03;  // of the CPUs, to higher priorities that would return
constexpr double kRelieved =
    0.7;  // of the share that it had settled at: the load has gone, or the CPUs are back

}  // namespace

int Triage::review(Nanos elapsed, const Reading& reading) {
  age_ += elapsed;
  if (reading.shed > 0) shed_at_ = age_;
  mark_ = std::min(mark_ + kMarkStep * (elapsed / kMarkMemory), kFirstMark);
  if (age_ > shed_at_ + kForgiven) {
    mark_ = kFirstMark;
    wait_ = kShortestWait;
  }
  // The strain lags, so a node that has shed already goes by the share too. One whose own frames are whole
  // makes room for those that matter more, since they may be losing theirs.
  const bool no_room = reading.no_room || (reading.shed > 0 && reading.share > kFirstMark);
  const bool makes_room = reading.next_to_go.above > 0 && reading.share > kBrimFull;
  // One pause of the host spoils a period, and nothing that is shed would have helped.
  const double lost = std::min(std::exchange(lost_before_, reading.lost), reading.lost);
  if (!no_room || (lost < kNoticed && !makes_room))
    return no_room && reading.lost >= kNoticed ? 0 : to_return(reading);
  if (age_ > pressed_at_ + kRelief || returned_at_ > pressed_at_) begin_spell();
  pressed_at_ = age_;
  settled_share_.reset();
  return -to_shed(reading, lost);
}

// Only bringing outputs back shows whether there is room, and a try that fails costs the others frames.
void Triage::begin_spell() {
  pressed_from_ = age_;
  most_clean_ = 0;
  if (age_ > returned_at_ + kRelapse) return;
  wait_ = std::min(2 * wait_, kLongestAbsence);
  mark_ = std::max(std::min(mark_ - kMarkStep, returned_to_), kLowestMark);
}

int Triage::to_shed(const Reading& reading, double lost) {
  const Rank rank = reading.next_to_go;
  if (age_ < pressed_from_ + rank.below * kSweep) return 0;
  const bool collapsed = lost > 0.5;
  most_clean_ = collapsed ? 0 : std::max(most_clean_, (1 - lost) * reading.playing);
  const int kept = rank.above > 0 ? 0 : std::max(1, static_cast<int>(std::ceil(kKeptOfClean * most_clean_)));
  const int step =
      std::max((reading.playing + reading.shed + kSteps - 1) / kSteps, collapsed ? reading.playing / 4 : 0);
  return std::clamp(reading.playing - kept, 0, step);
}

int Triage::to_return(const Reading& reading) {
  if (reading.shed == 0 || age_ < pressed_at_ + kShortestWait) return 0;
  if (!settled_share_) settled_share_ = reading.share;
  if (reading.share < kRelieved * *settled_share_) wait_ = kShortestWait;
  const int above = std::min(reading.next_to_return.above, 1);
  const double room = mark_ - above * kYielded - reading.share;
  // What has returned shows in the share only a period later, which matters once there is little room.
  const bool is_settling = room < reading.share / 2 && age_ < returned_at_ + kShortestWait;
  if (room <= 0 || is_settling || age_ < pressed_at_ + wait_ + above * kPeriod) return 0;
  returned_at_ = age_;
  returned_to_ = reading.share;
  // Some of the share is fixed, so each output costs less than its part of it.
  const double measure = std::max(reading.playing, (reading.playing + reading.shed) / 4);
  const double affordable = measure * std::min(room / std::max(reading.share, 0.01), 2.0);
  return std::clamp(static_cast<int>(affordable), 1, reading.shed);
}

}  // namespace fabric
