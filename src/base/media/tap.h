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

  // Each picture comes whole, before its first packet.
  virtual void take_picture(FrameNumber frame, Bytes picture) = 0;
};

}  // namespace fabric
