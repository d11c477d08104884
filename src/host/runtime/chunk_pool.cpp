#include "host/runtime/chunk_pool.h"

#include "host/runtime/udp_socket.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t padding(std::size_t size, std::size_t unit) { return (unit - size % unit) % unit; }

}  // namespace

ChunkPool::ChunkPool(std::size_t limit_bytes) : most_chunks_(limit_bytes / kChunkBytes) {}

MutableBytes ChunkPool::space() {
  if (hold_.use_count() == 1) used_ = 0;
  if (!hold_ || used_ + kMaxReceiveBytes > kChunkBytes) open_chunk();
  return hold_ ? MutableBytes{chunk_ + used_, kMaxReceiveBytes} : MutableBytes{};
}

const BufferHold& ChunkPool::keep(std::size_t size) {
  used_ += size + padding(size, kCacheLine);
  return hold_;
}

void ChunkPool::open_chunk() {
  hold_.reset();
  if (free_.empty() && chunks_.size() < most_chunks_)
    free_.push_back(chunks_.emplace_back(kChunkBytes).data());
  if (free_.empty()) return;
  chunk_ = free_.back();
  free_.pop_back();
  used_ = 0;
  hold_ = BufferHold(chunk_, [this](std::uint8_t* chunk) { free_.push_back(chunk); });
}

}  // namespace fabric::runtime
