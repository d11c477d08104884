// What each of a clock's links lets the confirmation in a stamp say.
#include <cassert>

#include "base/io/sabotage.h"
#include "clock/clock.h"

namespace fabric {

using namespace clock;

namespace {

// A link that says nothing for this long is dead, and a site that is cut off plays on.
constexpr Nanos kDeadLink = 50ms;

// The blind spot of a link that only just shows one sample.
constexpr Nanos kBluntest{kNanosPerSecond / kSampleRate};

// No confirmation passes over a long gap whole.
ClockStamp::Gate checked(LocalTime now, const Neighbour& neighbour, ClockStamp::Gate gate) {
  assert(gate.interrupts() || !neighbour.had_long_gap(now));
  return gate;
}

}  // namespace

// Each of two clocks can have a narrow bound, and be far from the other, if the root has stepped between
// them.
void Clock::compare_times(LocalTime now) {
  for (Neighbour& neighbour : neighbours_) {
    if (const auto accord = follower_.accords(now, neighbour)) neighbour.on_comparison(now, *accord);
  }
}

// Hosts' bounds hold however the links between them behave.
bool Clock::gates_nothing() const {
  return (hosted_sources_ && on_hosts()) || SABOTAGED("clock-skips-confirmation") ||
         SABOTAGED("clock-ignores-rifts") || SABOTAGED("clock-follows-steps");
}

// A link that is new, or back from a silence, proves nothing until it is measured. Other links may join its
// ends, but nothing here can tell whether those have a gap just now.
unsigned Clock::flaws_of(LocalTime now, const Neighbour& neighbour) const {
  const StepDetector& step_detector = neighbour.step_detector();
  // A link confirms only what it could refute. Its bound counts the least delays, and so can still be narrow.
  if (step_detector.blunt()) return ClockStamp::void_;
  if (step_detector.objects(now)) return ClockStamp::void_ | ClockStamp::objected;
  if (step_detector.broken(now, neighbour.link()) || step_detector.was_out(now) ||
      neighbour.had_long_gap(now))
    return ClockStamp::void_;
  return step_detector.thin(now) ? ClockStamp::thin : 0;
}

// A gap between wake-ups may be a step of this whole site, which brings frames due before testimony can come.
// So confirmation waits for a message from the plant's middle to arrive on time.
std::optional<PlantTime> Clock::limit_after_gap(LocalTime now) const {
  if (abs(now - gap_.second) > kDeadLink) return std::nullopt;
  std::optional<LocalTime> on_time;
  // If its own links to the middle are dead, the other plane's testimony needs the time.
  if (lookout_.has_posts() && follower_.ranking().is_central_root(follower_.timescale().tenure.root))
    on_time = gap_.first;
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    const Neighbour& neighbour = neighbours_[port];
    if ((asker_.watched() >> port & 1) == 0 || neighbour.heard() < gap_.first - kDeadLink ||
        follower_.ranking().reach(neighbour.peer()) >= follower_.ranking().reach(self_) ||
        !neighbour.step_detector().can_vouch(now, neighbour.link()))
      continue;
    const LocalTime arrived = neighbour.step_detector().through() + to_nanos(neighbour.link().one_way());
    on_time = std::max(on_time.value_or(gap_.first), arrived);
  }
  return on_time && *on_time < gap_.second ? std::optional(plant_time(*on_time)) : std::nullopt;
}

ClockStamp::Gate Clock::gate_in(LocalTime now, PortId port) const {
  if (neighbours_[port].is_remote() && !gates_nothing()) return ClockStamp::Gate(ClockStamp::void_);
  if ((asker_.watched() >> port & 1) == 0 || gates_nothing()) return {};
  return checked(now, neighbours_[port], gate_from(now, neighbours_[port]));
}

// A source has limited its confirmation by its own link already.
ClockStamp::Gate Clock::gate_from(LocalTime now, const Neighbour& neighbour) const {
  const StepDetector& step_detector = neighbour.step_detector();
  const unsigned flaws = flaws_of(now, neighbour);
  if (!neighbour.is_router())
    return ClockStamp::Gate(flaws, limit_after_gap(now)).sparing_wide_stamps(step_detector.blunt());
  const bool outward = follower_.ranking().reach(neighbour.peer()) <= follower_.ranking().reach(self_);
  if ((flaws & ClockStamp::void_) != 0) return ClockStamp::Gate::broken(outward, step_detector.objects(now));
  if (!neighbour.peer_watches() || !step_detector.can_vouch(now, neighbour.link()))
    return ClockStamp::Gate(flaws);
  if (!locked() || stepped_) return ClockStamp::Gate::broken(outward, false);
  if (outward && step_detector.long_late()) return ClockStamp::Gate::broken(outward, true);
  const Nanos bound = held_bound(now);
  // On a long link some noise is always waiting to be cleared, and there is time for testimony instead.
  const Nanos trip = to_nanos(2 * neighbour.link().one_way());
  const std::optional<Nanos> slip = partitions_.least_slip_heard(now - trip - kShortTrip);
  // A message that was plainly less late than that slip is not the same step, however those beside it came.
  // Each link may be out by its blind spot. Two in a row that were plainly late may be another step.
  const Nanos size = slip.value_or(0ns);
  const Nanos smaller = std::max(size / 2, size - 2 * kBluntest);
  const bool wary = trip < kShortTrip || step_detector.long_late() ||
                    (slip && (step_detector.most_late() >= smaller || step_detector.saw_a_step(now)));
  const Nanos negligible = std::max(ClockStamp::budget(), smaller);
  const LocalTime sure = wary ? step_detector.surely_through(negligible) : step_detector.through();
  const PlantTime limit = outward ? PlantTime::max() : limit_after_gap(now).value_or(PlantTime::max());
  const PlantTime through = std::min(plant_time(sure) - bound, limit);
  const PlantTime further = std::min(plant_time(step_detector.through_barring_noise()) - bound, limit);
  const bool late = step_detector.late() || step_detector.one_way_is_plainly_late(neighbour.link());
  const unsigned objection = late ? ClockStamp::objected : 0;
  if ((!step_detector.late() && sure == step_detector.through()) || !asker_.is_awaited(through, further))
    return ClockStamp::Gate(flaws | objection, through);
  return ClockStamp::Gate(flaws | objection | ClockStamp::thin, further);
}

// By the link in that plane that agreed last, since the router at the end of any other has a gate too.
ClockStamp::Gate Clock::gate_out(LocalTime now, Plane plane) const {
  if (gates_nothing()) return {};
  const auto rank = [&](const Neighbour& each) {
    const bool vouches = each.step_detector().can_vouch(now, each.link()) && !each.had_long_gap(now);
    return std::tuple(!each.carries(plane), !vouches, now - each.link().confirmed());
  };
  const auto best = std::ranges::min_element(neighbours_, {}, rank);
  if (best == neighbours_.end() || !best->carries(plane)) return ClockStamp::Gate(ClockStamp::void_);
  const bool vouches = best->step_detector().can_vouch(now, best->link());
  const auto limit = vouches ? std::optional(plant_time(best->link().confirmed())) : std::nullopt;
  return checked(now, *best, ClockStamp::Gate(flaws_of(now, *best), limit))
      .sparing_wide_stamps(best->step_detector().blunt());
}

PlantTime Clock::confirmed_in_all_planes(LocalTime now) const {
  constexpr Nanos kLately = 15ms;  // since it last agreed
  PlantTime through = confirmed_through(now);
  for (const Neighbour& neighbour : neighbours_) {
    const LocalTime agreed = neighbour.link().confirmed();
    if (abs(now - agreed) < kLately && !gates_nothing()) through = std::min(through, plant_time(agreed));
  }
  return through;
}

}  // namespace fabric
