#include "clock/legacy.h"

#include "clock/clock.h"

namespace fabric {

std::vector<clock::Dial::Leg> clock::Dial::legs() const {
  std::vector<Leg> legs;
  legs.reserve(count_);
  for (std::size_t back = count_; back-- > 0;) legs.push_back(legs_[(newest_ - back) % kLegs]);
  return legs;
}

void clock::Dial::set_legs(std::span<const Leg> legs) {
  count_ = 0;
  for (const Leg& leg : legs) push(leg);
}

clock::Legacy Clock::legacy(LocalTime now) const {
  clock::Legacy legacy{dial_.legs(), pass_, custody_.run(), follower_.timescale().era.id,
                       stamp(now).bounded() ? std::optional(stamped_bound(now)) : std::nullopt};
  if (follower_.trusted()) legacy.course = follower_.flywheel().line();
  for (const clock::Neighbour& neighbour : neighbours_)
    legacy.syncs.push_back({neighbour.sync_sequence(), neighbour.asked()});
  return legacy;
}

bool Clock::inherit(LocalTime now, const clock::Legacy& old) {
  if (!locked() || old.legs.empty()) return false;
  dial_.set_legs(old.legs);
  if (old.course && follower_.timescale().era.id == old.era) follower_.flywheel().adopt(*old.course);
  for (std::size_t port = 0; port < std::min(neighbours_.size(), old.syncs.size()); ++port)
    neighbours_[port].inherit_sync(old.syncs[port].sequence, old.syncs[port].sent);
  const bool same_run = custody_.run() == old.run && pass_ == old.pass;
  custody_.number_run(old.run);
  pass_ = old.pass;
  if (!same_run || may_be_far_ahead()) return false;
  return !old.bound || (stamp(now).bounded() && follower_.timescale().era.id == old.era);
}

}  // namespace fabric
