// The margin for an entry's way to the nodes, while thousands of salvos come each second.
//
// The last few dozen salvos then span only milliseconds, and show nothing of the next big salvo or snapshot
// that they will wait behind. But a few seconds have enough of them to count the tail, with no need to fit
// one.
#pragma once

#include <array>
#include <optional>

#include "control/steady.h"

namespace fabric::registry {

class FloodMargin {
 public:
  void note(SteadyTime now, Nanos late);
  Nanos at(SteadyTime now, Nanos frame);

 private:
  void age(SteadyTime now);

  std::array<double, 64> counts_{};  // by milliseconds of lateness, and fading
  SteadyTime aged_;
  std::optional<Nanos> margin_;  // as of then
};

}  // namespace fabric::registry
