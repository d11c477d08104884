#include "node/core/loss_spells.h"

#include <algorithm>

#include "control/hand_over_state.pb.h"
#include "control/timing.h"
#include "node/core/plane_trust.h"

namespace fabric {

// A clock that has gone back takes the record with it.
void LossSpells::move_to(PlantTime now) {
  if (!last_losses_.empty() && last_losses_.back() > now) {
    const Nanos step = last_losses_.back() - now;
    for (PlantTime& time : last_losses_) time -= step;
  }
  last_losses_.erase(last_losses_.begin(),
                     std::ranges::upper_bound(last_losses_, now - timing::kSpellWindow));
}

void LossSpells::note(PlantTime now) {
  move_to(now);
  if (!last_losses_.empty() && now - last_losses_.back() < PlaneTrust::kDoubt) last_losses_.pop_back();
  last_losses_.push_back(now);
}

std::size_t LossSpells::count(PlantTime now) {
  move_to(now);
  return last_losses_.size();
}

void LossSpells::write_hand_over(pb::LossSpellsHandOver& out) const {
  for (const PlantTime time : last_losses_) out.add_last_losses(epoch_ns(time));
}

void LossSpells::inherit(const pb::LossSpellsHandOver& old) {
  last_losses_.clear();
  for (const std::int64_t time : old.last_losses()) last_losses_.emplace_back(Nanos{time});
}

}  // namespace fabric
