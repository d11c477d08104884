// Which sources a destination can be asked for. This is the lab's own account of a valid take, from the
// plant's delays and a fixed allowance, so that admission is not the judge of its own refusals.
#pragma once

#include <vector>

#include "plant/paths.h"

namespace fabric::lab {

class Reach {
 public:
  explicit Reach(const Plant& plant);

  // The least link offset with which a destination on `node` must be able to play the source, on both planes.
  // `mixed`: even beside essences from another clock. A plane with no path asks for nothing.
  Nanos needs(ProcessId node, SourceId source, bool mixed = false) const;

 private:
  const std::vector<Nanos>& transits_from(ProcessId origin) const;

  const Plant& plant_;
  Paths paths_;
  mutable std::vector<std::vector<Nanos>> transits_;  // by origin, then by process
};

}  // namespace fabric::lab
