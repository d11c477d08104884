// One direction of a link between two processes of a host, in shared memory (journal/pipes.md).
//
// The writer puts each batch in a chunk, and lists it in a ring. The reader uses it where it lies, and
// counts it off when its last hold goes. Neither ever waits for the other, so either may stop or die at any
// instruction.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/io/trunk_rooms.h"
#include "host/faults/injector.h"
#include "host/runtime/mapping.h"

namespace fabric::runtime {

// It has no name, so it goes with its last user. Its size is sealed, so no user can make another fault.
Descriptor make_unnamed_memory(const char* label, std::size_t size);
std::shared_ptr<Mapping> map_unnamed_memory(int file, std::size_t size);  // throws if it is no such memory

namespace pipe {

inline constexpr std::size_t kChunkBytes = 128 << 10;
inline constexpr std::size_t kChunks = 512;    // half of them hold 50 ms of 2 Gbit/s, even if half empty
inline constexpr std::size_t kEntries = 1024;  // a reader that leaves so many has been given up for dead
inline constexpr std::size_t kBytes = (kChunks + 1) * kChunkBytes;  // only what is used takes memory

struct Header;

}  // namespace pipe

class PipeWriter {
 public:
  explicit PipeWriter(int file);

  // Where the next batch of that traffic would need no copying. Empty if there is no room.
  TrunkRoom lend(Traffic traffic);

  // False if there is no room. `stamp` is by the host's monotonic clock.
  bool write(Traffic traffic, Datagrams datagrams, Nanos stamp);

  // Frees the chunks that have been idle through the last few calls. Call it about once a second.
  void tend();

 private:
  struct Cursor {
    std::size_t chunk = 0;
    std::size_t used = 0;
  };

  bool is_free(std::size_t chunk) const;
  Cursor& cursor_for(Traffic traffic, bool lent) {
    return cursors_[(traffic == Traffic::live ? 0 : 1) + (lent ? 2 : 0)];
  }
  std::uint8_t* place_of(const Cursor& cursor) const;
  bool make_room(Cursor& cursor, Traffic traffic, std::size_t size);

  std::shared_ptr<Mapping> memory_;
  pipe::Header* header_;
  std::uint32_t written_ = 0;
  std::uint32_t read_ = 0;  // when it last looked
  // For live media, and for the rest, which routers keep for longer. A room that is lent has its own, since
  // other batches are written while it fills.
  std::array<Cursor, 4> cursors_{{{0}, {1}, {2}, {3}}};
  std::size_t reach_ = cursors_.size();  // chunks that have been used lately
  std::size_t touched_ = reach_;
  int tendings_ = 0;
  std::array<std::uint32_t, pipe::kChunks> filled_{};  // batches ever, by chunk
};

class PipeReader {
 public:
  struct Batch {
    Traffic traffic = Traffic::live;
    MutableBytes bytes;  // empty if its entry makes no sense
    std::size_t segment = 0;
    Nanos stamp;
    BufferHold hold;        // which may outlive this
    bool may_keep = false;  // or so much is held that the writer needs its room back soon
  };

  explicit PipeReader(int file);

  // The next, if it was written by then.
  std::optional<Batch> read(Nanos by = Nanos::max());

  std::uint64_t overflows() const;  // batches for which the writer had no room

 private:
  std::shared_ptr<Mapping> memory_;
  pipe::Header* header_;
  std::uint32_t read_ = 0;
};

}  // namespace fabric::runtime
