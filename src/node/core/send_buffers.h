// The memory that captured media is written into, and that the backlog then keeps it in.
#pragma once

#include <deque>
#include <map>

#include "base/io/io.h"

namespace fabric {

class SendBuffers {
 public:
  static constexpr std::size_t kLargestShared = 32 << 10;  // anything larger has a buffer to itself

  struct Room {
    std::uint8_t* data;
    const BufferHold& hold;  // the bytes stay while a copy of this is held; it is valid until the next call
  };
  Room take(std::size_t size);

  // The last take(), which was shared, needed this much less.
  void give_back(std::size_t size) { used_ -= size; }

 private:
  struct Buffer {
    BufferHold hold;
    std::uint8_t* data;
  };
  using Buffers = std::deque<Buffer>;  // the longest unused first

  static void open(Buffers& buffers, std::size_t size);

  Buffers shared_;  // the last is being filled
  std::size_t used_ = 0;
  std::map<std::size_t, Buffers> large_;  // by size
};

}  // namespace fabric
