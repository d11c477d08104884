// What an Io may offer besides, for trunks that go by shared memory.
#pragma once

#include "base/io/io.h"

namespace fabric {

struct TrunkRoom {
  MutableBytes bytes;
  BufferHold hold;  // keeps them writable, even if the link ends
};

class TrunkRooms {
 public:
  static constexpr std::size_t kLeastBytes = 16 << 10;

  virtual ~TrunkRooms() = default;

  // The place where the neighbour will read this lane's next datagram, or none. One that is put together
  // there may fill it, whatever the link's MTU, and Io::send_trunk does not copy it. A lane has one at a
  // time.
  virtual TrunkRoom lend_room(PortId port, Lane lane) = 0;
};

}  // namespace fabric
