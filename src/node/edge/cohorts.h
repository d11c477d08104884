// Sorts a node's spare inputs by which are in step. A destination may take any two together, before their
// node has heard of it or though neither can move, and must then know whether to play both.
#pragma once

#include "node/edge/foreign_stream.h"

namespace fabric::edge {

struct Spare {
  ForeignStream* stream = nullptr;
  const ForeignStream* leader = nullptr;  // against which it is placed, or itself
  bool shown = true;                      // more than arrival places it so
  Cohort cohort{};
  std::size_t head = 0;  // of its family, while they are sorted
  Nanos later{0};        // how much later than that head it plays
  Nanos stepped{0};      // of its timestamps, which is not believed
  bool mixed = false;    // those placed with it differ, so no other is in step with them all
};

// Gives each its cohort. One that has not moved keeps what it had, if it can.
void sort_into_cohorts(PlantTime now, std::vector<Spare> spares);

}  // namespace fabric::edge
