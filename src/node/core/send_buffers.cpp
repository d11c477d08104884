#include "node/core/send_buffers.h"

#include <algorithm>
#include <utility>

namespace fabric {

SendBuffers::Room SendBuffers::take(std::size_t size) {
  constexpr std::size_t kSharedBytes = 2 * kLargestShared;
  constexpr std::size_t kWriteLead = 2048;
  if (size > kLargestShared) {
    Buffers& buffers = large_[size];
    open(buffers, size);
    return {buffers.back().data, buffers.back().hold};
  }
  if (shared_.empty() || used_ + size > kSharedBytes) {
    open(shared_, kSharedBytes);
    used_ = 0;
  }
  std::uint8_t* data = shared_.back().data + std::exchange(used_, used_ + size);
  if (used_ + kWriteLead <= kSharedBytes) prefetch<true>(data + kWriteLead, std::min(size, kWriteLead));
  return {data, shared_.back().hold};
}

// Puts a buffer that nothing holds at the back.
void SendBuffers::open(Buffers& buffers, std::size_t size) {
  const auto free =
      std::ranges::find_if(buffers, [](const Buffer& one) { return one.hold.use_count() == 1; });
  if (free != buffers.end()) {
    Buffer buffer = std::move(*free);
    buffers.erase(free);
    buffers.push_back(std::move(buffer));
  } else {
    const auto bytes = std::make_shared<Table<std::uint8_t>>(size);
    buffers.push_back({bytes, bytes->data()});
  }
}

}  // namespace fabric
