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
constexpr Nanos kLongestTurn = 250ms;  // of a swamped process, whose turns grow longer and longer
constexpr Nanos kStartingUp = 2s;      // page faults and first joins say nothing of the host
constexpr Nanos kLoading = 1s;         // but CPUs that are still full after this are too few
constexpr Nanos kStallPeriod = 5s;

constexpr int kSlowPercent = 4;  // of the time, in long stalls
constexpr int kAmpleRest = 2;    // times as long asleep as late, which leaves room for twice the work

constexpr std::chrono::duration<double> kRecently = 100ms;
constexpr std::chrono::duration<double> kUsually = 600ms;  // so that a big salvo's work hardly counts
constexpr double kBrim = 0.05;    // over the mark: there is then no room for a big salvo
constexpr double kNoRoom = 0.85;  // from about 90% every turn waits, and frames are lost
constexpr double kFlatOut = 0.93;
constexpr double kMarkStep = 0.06;
constexpr double kLowestMark = 0.6;
constexpr std::chrono::duration<double> kMarkMemory = 10s;  // for each step back up
constexpr Nanos kProbation = 5s;
constexpr Nanos kLately = 500ms;
constexpr Nanos kCalm = 20s;       // with no late turn, after which it is as if it had never been overloaded
constexpr int kSheddingTakes = 5;  // times as long to help as an overload takes to be seen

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

Strain StrainGauge::begin_turn(LocalTime now, double cpu_share, double kernel_share) {
  Nanos late = now - std::min(due_, now);
  const bool kernel_is_full =
      kernel_share > kNoRoom;  // which can keep every turn back for as long as a pause
  const bool may_be_a_pause = late > kLateTurn && !kernel_is_full;
  const Nanos elapsed = std::clamp(now - std::exchange(last_, now), 0ns, may_be_a_pause ? kOneTurn : 1s);
  age_ += elapsed;
  if (age_ < kLoading) return Strain::none;
  // Media that waits for the kernel need make no turn late, since the process may run as soon as it wakes.
  latest_share_ = cpu_share = std::max(cpu_share, kernel_share);
  if (kernel_is_full) late_at_ = age_;
  if (age_ - elapsed < kLoading) recent_share_ = usual_share_ = cpu_share;
  if (is_starting_up() && cpu_share < full_at_) late = std::min(late, kLateTurn);
  note(late, elapsed);
  note_share(cpu_share, elapsed);
  const Strain overload = swamped_.on     ? Strain::swamped
                          : saturated_.on ? Strain::saturated
                                          : Strain::overloaded;
  const Strain found = overloaded_.on ? overload
                       : full_        ? Strain::full
                       : slow_.on     ? Strain::slow
                                      : Strain::none;
  if (found != strain()) announce(found);
  return found;
}

void StrainGauge::announce(Strain strain) {
  strain_ = strain;
  if (strain == Strain::none) {
    spdlog::info("keeping up again");
  } else if (strain == Strain::full) {
    spdlog::warn("its CPUs are full ({:.0f}%): give this host fewer processes", 100 * recent_share_);
  } else if (strain == Strain::saturated) {
    spdlog::warn("its CPUs are saturated ({:.0f}%), so takes of new flows are refused", 100 * recent_share_);
  } else {
    spdlog::warn("falling behind ({}), by up to {} ms: give this process more CPU time", name_of(strain),
                 longest_.front() / 1ms);
  }
}

// CPUs that are busy and make nothing late are not full. But what was shed comes back only while there is
// room, and the mark for that is lower each time that there proves to be none.
void StrainGauge::note_share(double cpu_share, Nanos elapsed) {
  recent_share_ += (cpu_share - recent_share_) * std::min(1.0, elapsed / kRecently);
  usual_share_ += (cpu_share - usual_share_) * std::min(1.0, elapsed / kUsually);
  if (overloaded_.on && strain() < Strain::overloaded) {
    if (age_ < relieved_at_ + kProbation && usual_share_ > full_at_ - kMarkStep)
      full_at_ = std::max(full_at_ - kMarkStep, kLowestMark);
    share_explains_ = recent_share_ > full_at_;
  }
  // A second plane costs less than the first, so there is no need to wait and then try it.
  if (share_explains_ && recent_share_ < full_at_ / 2) overloaded_.hold = swamped_.hold = 0ns;
  full_at_ = std::min(full_at_ + kMarkStep * (elapsed / kMarkMemory), kFullAt);
  if (age_ > late_at_ + kCalm) {
    full_ = false;
    relieved_at_ = -1h;
  }
  if (overloaded_.on || (full_ && age_ < relieved_at_ + kRelapse)) relieved_at_ = age_;
  const bool pressed = age_ < late_at_ + kLately && lasting_share() > full_at_;
  const bool refilled = age_ < relieved_at_ + kRelapse && recent_share_ > full_at_;
  if (pressed || refilled) full_until_ = age_ + kShortestHold / 2;
  full_ = age_ < full_until_ || (full_ && recent_share_ > full_at_ - kMarkStep / 2);
}

// A process that only stalls is on time between stalls. One that is overloaded hardly ever is, or soon will
// not be.
void StrainGauge::note(Nanos late, Nanos elapsed) {
  const Nanos lost = std::min(late, elapsed);
  if (late > kLateTurn) late_at_ = age_;
  // While it is full nothing comes back, so a lowered mark has nothing to guard against, and would stay low.
  const double mark = strain() >= Strain::full ? kFullAt : full_at_;
  // With no room, a lull in the takes is no recovery. The next surge would find it asking for late media
  // again.
  const bool brimming = (lasting_share() > mark + kBrim || recent_share_ > kFlatOut) &&
                        age_ < late_at_ + (overloaded_.on ? kCalm : kLately);
  // A node that sleeps for most of a frame wakes to a frame's media, and reading that makes every turn late.
  // With that much time to sleep it is in no overload, though it may not be out of one yet.
  const bool rested = !overloaded_.on && elapsed - lost > kAmpleRest * lost;
  overloaded_.note(age_, (late > kLateTurn && !rested) || brimming || shedding_ ? elapsed : -2 * elapsed);
  // Giving up a plane shows in the recent share at once, so this counts only what is left.
  const bool no_room = overloaded_.on && brimming && lasting_share() > kNoRoom;
  saturated_.note(age_, no_room ? elapsed / kSheddingTakes : -elapsed);
  const Nanos behind = std::max(elapsed, std::min(late, kLongestTurn));
  // One that has skipped frames is on time for a few turns, which must not undo a long spell of late ones.
  const Nanos relief = swamped_.on || !overloaded_.on ? elapsed : 2 * elapsed / kSheddingTakes;
  swamped_.note(age_, late > kLateTurn && overloaded_.on ? behind / kSheddingTakes : -relief);
  slow_.note(age_, (late > kLongStall ? lost : 0ns) - elapsed * kSlowPercent / 100);

  if (age_ >= period_began_ + kStallPeriod) {
    period_began_ = age_;
    longest_ = std::exchange(this_period_, {});
  }
  if (late <= kLateTurn) return;
  time_lost_ += lost;
  if (overloaded_.on && late > kLongStall) queued_at_ = age_;
  rank(longest_, late);
  rank(this_period_, late);
}

bool StrainGauge::take_recovery() {
  if (!queued_at_ || age_ < *queued_at_ + kLately) return false;
  queued_at_.reset();
  longest_ = this_period_ = {};
  return true;
}

bool StrainGauge::is_starting_up() const { return age_ < kStartingUp; }

void StrainGauge::note_queue() { slow_.note(age_, kFullDebt); }

void StrainGauge::count(const CounterSink& sink) const {
  sink("strain", static_cast<std::uint64_t>(strain()));
  sink("late_turns_ms", time_lost_ / 1ms);
}

}  // namespace fabric
