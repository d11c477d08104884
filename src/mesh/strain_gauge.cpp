#include "mesh/strain_gauge.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace fabric {
namespace {

// These are about hosts' schedulers, and so hold on any plant.
constexpr Nanos kLateTurn = 3ms;   // an idle host wakes a process sooner
constexpr Nanos kLongStall = 8ms;  // one that a receiver notices
constexpr Nanos kOneTurn = 30ms;   // a pause of any length counts for no more, so it sets off nothing
constexpr Nanos kFullDebt = 100ms;
constexpr Nanos kStartingUp = 2s;  // page faults and first joins say nothing of the host
constexpr Nanos kStallPeriod = 5s;

constexpr int kSlowPercent = 4;  // of the time, in long stalls

constexpr Nanos kShortestHold = 1s;
constexpr Nanos kLongestHold = 2s;
constexpr Nanos kRelapse = 3s;

void rank(std::array<Nanos, 3>& longest, Nanos stall) {
  for (Nanos& place : longest) {
    if (stall > place) std::swap(stall, place);
  }
}

}  // namespace

void StrainGauge::Alarm::note(Nanos age, Nanos change) {
  debt = std::clamp(debt + change, 0ns, kFullDebt);
  if (on ? debt > 0ns || age < changed_at + hold : debt < kFullDebt) return;
  on = !on;
  const bool relapse = age < std::exchange(changed_at, age) + kRelapse;
  if (on) hold = std::clamp(relapse ? 2 * hold : 0ns, kShortestHold, kLongestHold);
}

Strain StrainGauge::begin_turn(LocalTime now) {
  const Nanos late = now - std::min(due_, now);
  const Nanos elapsed = std::clamp(now - std::exchange(last_, now), 0ns, late > kLateTurn ? kOneTurn : 1s);
  age_ += elapsed;
  const Strain before = strain();
  if (age_ >= kStartingUp) note(late, elapsed);
  if (strain() == before) return before;
  if (strain() == Strain::none) {
    spdlog::info("keeping up again");
  } else {
    spdlog::warn("falling behind ({}), by up to {} ms: give this process more CPU time", name_of(strain()),
                 longest_.front() / 1ms);
  }
  return strain();
}

// A process that only stalls is on time between stalls. One that is overloaded hardly ever is.
void StrainGauge::note(Nanos late, Nanos elapsed) {
  const Nanos lost = std::min(late, elapsed);
  overloaded_.note(age_, late > kLateTurn ? elapsed : -2 * elapsed);
  slow_.note(age_, (late > kLongStall ? lost : 0ns) - elapsed * kSlowPercent / 100);

  if (age_ >= period_began_ + kStallPeriod) {
    period_began_ = age_;
    longest_ = std::exchange(this_period_, {});
  }
  if (late <= kLateTurn) return;
  time_lost_ += lost;
  rank(longest_, late);
  rank(this_period_, late);
}

void StrainGauge::count(const CounterSink& sink) const {
  sink("strain", static_cast<std::uint64_t>(strain()));
  sink("late_turns_ms", time_lost_ / 1ms);
}

}  // namespace fabric
