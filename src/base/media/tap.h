// A second use of a flow's packets, at the node that captures it.
#pragma once

#include "base/io/bytes.h"
#include "base/time/instant.h"
#include "base/wire/rtp.h"

namespace fabric {

class Tap {
 public:
  virtual ~Tap() = default;

  // A packet of sound or data. `captured` is the instant of its frame, or of its first sample.
  virtual void take(PlantTime captured, wire::RtpHeader header, Bytes payload) = 0;

  // Each picture comes whole.
  virtual void take_picture(FrameNumber frame, Bytes picture) = 0;
};

}  // namespace fabric
