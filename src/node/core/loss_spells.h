// When one path has lately lost packets. It is a record for the operator, and decides nothing, since no calm
// tells a fault that has ended from one that will come back (journal/proving-planes.md).
#pragma once

#include <vector>

#include "base/time/instant.h"

namespace fabric {

namespace pb {
class LossSpellsHandOver;
}

// A spell is a run of losses, and ends with a calm so long that any plane is trusted again.
class LossSpells {
 public:
  void note(PlantTime now);
  std::size_t count(PlantTime now);  // within timing::kSpellWindow

  void write_hand_over(pb::LossSpellsHandOver& out) const;
  void inherit(const pb::LossSpellsHandOver& old);

 private:
  void move_to(PlantTime now);

  std::vector<PlantTime> last_losses_;  // of each spell, oldest first
};

}  // namespace fabric
