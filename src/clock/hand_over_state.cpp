#include "clock/hand_over_state.h"

#include "clock/clock.h"

namespace fabric {

std::vector<clock::SlewedClock::Leg> clock::SlewedClock::legs() const {
  std::vector<Leg> legs;
  legs.reserve(count_);
  for (std::size_t back = count_; back-- > 0;) legs.push_back(legs_[(newest_ - back) % kLegs]);
  return legs;
}

void clock::SlewedClock::set_legs(std::span<const Leg> legs) {
  count_ = 0;
  for (const Leg& leg : legs) push(leg);
}

clock::HandOverState Clock::handed(LocalTime now) const {
  clock::HandOverState handed{slewed_clock_.legs(), pass_, custody_.run(), follower_.timescale().tenure.id,
                              stamp(now).bounded() ? std::optional(stamped_bound(now)) : std::nullopt};
  if (follower_.trusted()) handed.course = follower_.flywheel().line();
  for (const clock::Neighbour& neighbour : neighbours_)
    handed.syncs.push_back({neighbour.sync_sequence(), neighbour.asked()});
  return handed;
}

bool Clock::inherit(LocalTime now, const clock::HandOverState& old) {
  if (!locked() || old.legs.empty()) return false;
  slewed_clock_.set_legs(old.legs);
  if (old.course && follower_.timescale().tenure.id == old.tenure) follower_.flywheel().adopt(*old.course);
  for (std::size_t port = 0; port < std::min(neighbours_.size(), old.syncs.size()); ++port)
    neighbours_[port].inherit_sync(old.syncs[port].sequence, old.syncs[port].sent);
  const bool same_run = custody_.run() == old.run && pass_ == old.pass;
  custody_.number_run(old.run);
  pass_ = old.pass;
  if (!same_run || may_be_far_ahead()) return false;
  if (!old.bound) return true;
  const bool as_good =
      ClockStamp::of({.bound = *old.bound}).narrow() ? stamp(now).narrow() : stamp(now).bounded();
  return as_good && follower_.timescale().tenure.id == old.tenure;
}

}  // namespace fabric
