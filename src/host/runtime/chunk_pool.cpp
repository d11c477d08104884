#include "host/runtime/chunk_pool.h"

#include <algorithm>

#include "host/runtime/udp_socket.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t padding(std::size_t size, std::size_t unit) { return (unit - size % unit) % unit; }

}  // namespace

ChunkPool::ChunkPool(std::size_t limit_bytes) : most_chunks_(limit_bytes / kChunkBytes) {}

MutableBytes ChunkPool::Cursor::space() {
  if (hold_.use_count() == 1) used_ = 0;
  if (!hold_ || used_ + kMaxReceiveBytes > kChunkBytes) {
    hold_.reset();
    Chunk chunk = pool_.take();
    chunk_ = chunk.data;
    hold_ = std::move(chunk.hold);
    used_ = 0;
  }
  return hold_ ? MutableBytes{chunk_ + used_, kMaxReceiveBytes} : MutableBytes{};
}

const BufferHold& ChunkPool::Cursor::keep(std::size_t size) {
  used_ += size + padding(size, kCacheLine);
  return hold_;
}

ChunkPool::Chunk ChunkPool::take() {
  if (free_.empty() && chunks_.size() < most_chunks_) {
    Table<std::uint8_t> chunk(kChunkBytes);
    free_.push_back(chunk.data());
    chunks_.emplace(free_.back(), std::move(chunk));
  }
  if (free_.empty()) return {};
  std::uint8_t* const data = free_.back();
  free_.pop_back();
  least_free_ = std::min(least_free_, free_.size());
  return {data, BufferHold(data, [this](std::uint8_t* chunk) {
            free_.insert(std::ranges::upper_bound(free_, chunk, std::greater()), chunk);
          })};
}

void ChunkPool::tend() {
  constexpr int kIdleTendings = 15;
  if (++tendings_ % kIdleTendings != 0) return;
  for (std::uint8_t* const chunk : std::span(free_).first(least_free_)) chunks_.erase(chunk);
  free_.erase(free_.begin(), free_.begin() + static_cast<std::ptrdiff_t>(least_free_));
  least_free_ = free_.size();
}

}  // namespace fabric::runtime
