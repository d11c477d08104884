// The heap of a large plant's replica, whose history grows by tens of megabytes a second in a surge.
#pragma once

#include <thread>

#include "plant/plant.h"

namespace fabric::runtime {

// While this lives, the first thread's heap grows by huge pages, in large steps that another thread
// touches ahead. Page faults otherwise take a sixth of that thread's time.
// It does nothing for a plant whose tables are small, where it would only add to the memory in use.
// That thread has its maker's priority: see touch_pages.
class HeapAhead {
 public:
  explicit HeapAhead(const Plant& plant);

 private:
  std::jthread keeper_;
};

}  // namespace fabric::runtime
