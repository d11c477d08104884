// Closed captions (CEA-608 and 708). A feed has them in its pictures, as ATSC A/53 says, and the plant has
// them as ancillary data, in SMPTE ST 334's caption distribution packets (CDPs). Both hold the same triplets:
//
//   11111 | valid 1 | type 2 | two bytes         type 0 and 1: CEA-608, for each field; 2 and 3: CEA-708
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <vector>

#include "base/io/bytes.h"
#include "base/time/rate.h"

namespace fabric::gateway {

using Triplets = std::vector<std::uint8_t>;

// Captions have a bit rate, and not a number of bytes for each frame. So they are dealt out afresh, whatever
// frames are repeated or dropped. Any thread may call.
class CaptionQueue {
 public:
  void add(Bytes triplets);

  // A frame's share, with padding. None if none has come lately, or captions have no such rate.
  Triplets take(FrameNumber frame, Rate rate);

 private:
  std::mutex mutex_;
  std::array<std::deque<std::array<std::uint8_t, 3>>, 3> waiting_;  // for each field, and then CEA-708's
  Nanos lasts_{0};
};

std::vector<std::uint8_t> write_cdp(const Triplets& triplets, FrameNumber frame, Rate rate);
Bytes read_cdp(Bytes cdp);  // its triplets, or none if it is damaged

}  // namespace fabric::gateway
