// Where a flow's content comes from: a signal generator, or a foreign stream's buffer.
#pragma once

#include <memory>
#include <optional>

#include "base/io/bytes.h"
#include "base/media/cohort.h"
#include "base/time/instant.h"

namespace fabric {

// A sender pulls each piece once, in order, the flow's lag after its capture: a picture and a frame's data
// within the first packet time of that frame, and audio when a packet's last sample is in. It may skip ahead
// after a stall. `captured` is the true time of the piece's first instant, for the test signal alone.
// An input answers the one call that fits its essence, and returns false or 0 where it has nothing.
class Input {
 public:
  virtual ~Input() = default;

  // Returns its size. Only a compressed one may leave some of `out` unused.
  virtual std::size_t picture(FrameNumber /*frame*/, TrueTime /*captured*/, MutableBytes /*out*/) {
    return 0;
  }

  virtual bool samples(SampleNumber /*first*/, TrueTime /*captured*/, MutableBytes /*out*/) { return false; }

  // Writes a whole RFC 8331 payload, with its 8-byte header, and returns its size.
  virtual std::size_t data(FrameNumber /*frame*/, TrueTime /*captured*/, MutableBytes /*out*/) { return 0; }

  // In place of picture(), for an input that has it in memory already. It is followed by zeros, to fill its
  // last packet, and does not change while it is held. Null if the input has nothing.
  virtual bool lends_pictures() const { return false; }
  virtual std::shared_ptr<const std::uint8_t> lend_picture(FrameNumber /*frame*/) { return nullptr; }

  // Whether picture() may run on any thread, beside that of any other input.
  virtual bool stands_alone() const { return false; }

  // Whether the content was put on this node's timeline without proof.
  virtual bool assumed() const { return false; }

  // Of assumed content that is captured then, and has just been pulled.
  virtual Cohort cohort(PlantTime /*captured*/) const { return {}; }

  // Where the stream of that content began. It is the same for as long as the stream is not moved.
  virtual std::optional<PlantTime> placed(PlantTime /*captured*/) const { return {}; }

  // Changes when it is given another stream, or none.
  virtual std::uint32_t generation() const { return 0; }

  // Whether it is meant to come on two legs, and one of them alone would not carry it.
  virtual bool unprotected(PlantTime /*now*/) const { return false; }
};

}  // namespace fabric
