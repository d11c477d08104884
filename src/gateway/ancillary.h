// The data that goes with pictures, and its form in the plant: ancillary packets in an RFC 8331 payload.
#pragma once

#include "gateway/captions.h"
#include "gateway/splices.h"

namespace fabric::gateway {

struct PictureData {
  Triplets captions;
  std::vector<SpliceBytes> splices;  // of SCTE 104

  void add(const PictureData& more);
};

// What has yet to be sent on. Any thread may call.
class DataQueue {
 public:
  struct Splice {
    PlantTime time;  // of the frame that it came with
    SpliceBytes message;
  };

  void add(PlantTime time, const PictureData& data);
  Triplets take_captions(FrameNumber frame, Rate rate) { return captions_.take(frame, rate); }
  std::vector<Splice> take_splices();  // no more than fit in one payload

 private:
  CaptionQueue captions_;
  std::mutex mutex_;
  std::deque<Splice> splices_;
};

// Captions as SMPTE ST 334 says, and splices as ST 2010 does. Other packets are passed over, and so is a
// damaged one.
std::vector<std::uint8_t> write_ancillary(const PictureData& data, FrameNumber frame, Rate rate);
PictureData read_ancillary(Bytes payload);

}  // namespace fabric::gateway
