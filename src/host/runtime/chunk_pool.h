// The memory that trunks are received into, and that routers then keep as their store of the recent past.
#pragma once

#include <map>
#include <vector>

#include "base/io/io.h"

namespace fabric::runtime {

// Chunks are filled end to end and return when their last hold goes. The lowest is reused first, so that
// those which only a burst needed fall idle. For one thread; every hold must go before the pool does.
class ChunkPool {
 public:
  static constexpr std::size_t kChunkBytes = 512 << 10;

  // Only the chunks that are ever used take memory.
  explicit ChunkPool(std::size_t limit_bytes);

  // Fills one chunk after another. What is kept and what is not should have one each, since a chunk that
  // nothing holds is filled again at once, while it is still in the cache.
  class Cursor {
   public:
    explicit Cursor(ChunkPool& pool) : pool_(pool) {}

    // Room for the largest receive. Empty if every chunk is held.
    MutableBytes space();

    // Keeps the first `size` bytes of the last space() for as long as a copy of the result is held.
    const BufferHold& keep(std::size_t size);

   private:
    ChunkPool& pool_;
    std::uint8_t* chunk_ = nullptr;
    std::size_t used_ = 0;
    BufferHold hold_;
  };

  // A whole chunk, for a caller that fills it by itself. It has no hold if every chunk is held.
  struct Chunk {
    std::uint8_t* data = nullptr;
    BufferHold hold;
  };
  Chunk take();

  // Frees the chunks that have been idle through the last few calls. Call it about once a second.
  void tend();

 private:
  std::size_t most_chunks_;
  std::map<std::uint8_t*, Table<std::uint8_t>> chunks_;
  std::vector<std::uint8_t*> free_;  // from the highest down
  std::size_t least_free_ = 0;       // since chunks were last freed
  int tendings_ = 0;
};

}  // namespace fabric::runtime
