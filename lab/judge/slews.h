// The changes to one destination's link offset that the plant has announced. The judge knows of no others, so
// a frame that moves unannounced is mislabelled. One thread at a time may add to them, while any number read.
#pragma once

#include <atomic>
#include <forward_list>
#include <map>

#include "base/time/instant.h"

namespace fabric::lab {

struct Slew {
  std::int64_t frame = 0;
  Nanos from{0};
  Nanos to{0};
  const Slew* earlier = nullptr;
};

class Slews {
 public:
  const Slew* latest() const { return latest_.load(std::memory_order_acquire); }
  void add(std::int64_t frame, Nanos from, Nanos to) {
    latest_.store(&all_.emplace_front(Slew{frame, from, to, latest()}), std::memory_order_release);
  }

  // By frame, the offset that its node gave it for want of a change. Filled once the last frame has been
  // read.
  std::map<std::int64_t, Nanos> outdated;

 private:
  std::atomic<const Slew*> latest_ = nullptr;
  std::forward_list<Slew> all_;
};

}  // namespace fabric::lab
