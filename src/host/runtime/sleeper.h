// What a loop sleeps on. The kernel keeps the list, since going through it at each sleep took a tenth of a
// small node's time.
#pragma once

#include <vector>

#include "host/runtime/system.h"

namespace fabric::runtime {

class Sleeper {
 public:
  enum Cause : std::uint8_t { bell = 1, neighbours = 2, sockets = 4 };

  Sleeper();

  void watch(int descriptor, Cause cause);
  void watch_sockets(std::vector<int> descriptors);  // in place of those before, even during a sleep

  // Returns the causes that are readable.
  unsigned sleep(Nanos longest) const;

 private:
  Descriptor events_;
  std::vector<int> sockets_;
};

}  // namespace fabric::runtime
