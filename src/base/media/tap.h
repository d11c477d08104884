// A second use of a flow's packets, at the node that captures it.
#pragma once

#include "base/io/bytes.h"
#include "base/time/instant.h"

namespace fabric {

class Tap {
 public:
  virtual ~Tap() = default;

  // `captured` is the instant of the packet's frame, or of its first sample.
  virtual void take(PlantTime captured, Bytes packet) = 0;
};

}  // namespace fabric
