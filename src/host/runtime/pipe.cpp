#include "host/runtime/pipe.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstring>

namespace fabric::runtime {
namespace pipe {

struct Entry {
  std::atomic<std::uint8_t> lap;  // of the ring, which says that the rest is there
  Traffic traffic;
  std::uint16_t size;
  std::uint16_t segment;
  std::uint16_t chunk;
  std::uint32_t offset;
  std::int64_t stamp;
};

struct Header {
  alignas(kCacheLine) std::atomic<std::uint64_t> overflows;
  alignas(kCacheLine) std::atomic<std::uint32_t> read;
  std::array<std::atomic<std::uint32_t>, kChunks> released;  // batches ever, by chunk
  alignas(kCacheLine) std::array<Entry, kEntries> entries;

  std::uint8_t* chunk(std::size_t number) {
    return reinterpret_cast<std::uint8_t*>(this) + (number + 1) * kChunkBytes;
  }
};

namespace {

static_assert(sizeof(Header) <= kChunkBytes);

// To ask whether a chunk is free costs a cache miss, which is not worth saving fewer bytes than this.
constexpr std::size_t kWorthRewinding = 1024;

constexpr int kIdleTendings = 15;  // longer than from one big salvo to the next

constexpr std::uint8_t lap_of(std::uint32_t count) { return count / kEntries % 2 + 1; }

// Live media leaves room for joins and clocks, as it does by having a socket of its own.
constexpr std::size_t share_of(Traffic traffic, std::size_t whole) {
  return traffic == Traffic::live ? whole - whole / 8 : whole;
}

}  // namespace
}  // namespace pipe

Descriptor make_unnamed_memory(const char* label, std::size_t size) {
  const std::string failure = "cannot make shared memory";
  // To pass the limit would raise SIGXFSZ, which ends the process.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < size)
    throw std::system_error(EFBIG, std::generic_category(), failure);
  Descriptor file(checked(memfd_create(label, MFD_CLOEXEC | MFD_ALLOW_SEALING), failure));
  checked(fchmod(file.get(), 0600), failure);
  checked(ftruncate(file.get(), static_cast<off_t>(size)), failure);
  checked(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), failure);
  return file;
}

std::shared_ptr<Mapping> map_unnamed_memory(int file, std::size_t size) {
  struct stat status {};
  const int seals = checked(fcntl(file, F_GET_SEALS), "a neighbour gave no shared memory");
  if ((seals & F_SEAL_SHRINK) == 0 || fstat(file, &status) != 0 || std::cmp_not_equal(status.st_size, size))
    throw std::system_error(EINVAL, std::generic_category(), "a neighbour's shared memory has another size");
  auto memory = std::make_shared<Mapping>(size, MAP_SHARED, file);
  madvise(memory->bytes().data(), size, MADV_DONTDUMP);  // a core file would touch all of it
  return memory;
}

PipeWriter::PipeWriter(int file)
    : memory_(map_unnamed_memory(file, pipe::kBytes)),
      header_(reinterpret_cast<pipe::Header*>(memory_->bytes().data())) {}

bool PipeWriter::is_free(std::size_t chunk) const {
  return header_->released[chunk].load(std::memory_order_acquire) == filled_[chunk];
}

// The lowest room is used first, since it is the likeliest to be in a cache, and so that the rest falls idle.
bool PipeWriter::make_room(Cursor& cursor, Traffic traffic, std::size_t size) {
  if (cursor.used + size <= pipe::kChunkBytes &&
      (cursor.used < pipe::kWorthRewinding || !is_free(cursor.chunk)))
    return true;
  for (std::size_t chunk = 0; chunk < pipe::share_of(traffic, pipe::kChunks); ++chunk) {
    if (!is_free(chunk) ||
        (chunk != cursor.chunk && std::ranges::count(cursors_, chunk, &Cursor::chunk) != 0))
      continue;
    cursor = {chunk};
    reach_ = std::max(reach_, chunk + 1);
    return true;
  }
  return false;
}

std::uint8_t* PipeWriter::place_of(const Cursor& cursor) const {
  return header_->chunk(cursor.chunk) + cursor.used;
}

TrunkRoom PipeWriter::lend(Traffic traffic) {
  Cursor& cursor = cursor_for(traffic, true);
  if (!make_room(cursor, traffic, TrunkRooms::kLeastBytes)) return {};
  return {{place_of(cursor), std::min(pipe::kChunkBytes - cursor.used, kMaxBatchBytes)}, memory_};
}

bool PipeWriter::write(Traffic traffic, Datagrams datagrams, Nanos stamp) {
  const std::size_t size = datagrams.bytes.size();
  const std::size_t entries = pipe::share_of(traffic, pipe::kEntries);
  if (written_ - read_ >= entries) read_ = header_->read.load(std::memory_order_acquire);
  const bool in_place = datagrams.bytes.data() == place_of(cursor_for(traffic, true));
  Cursor& cursor = cursor_for(traffic, in_place);
  if (written_ - read_ >= entries || size > UINT16_MAX || !(in_place || make_room(cursor, traffic, size))) {
    header_->overflows.fetch_add(1, std::memory_order_relaxed);
    return false;
  }
  if (!in_place) std::memcpy(place_of(cursor), datagrams.bytes.data(), size);
  ++filled_[cursor.chunk];
  pipe::Entry& entry = header_->entries[written_ % pipe::kEntries];
  entry.traffic = traffic;
  entry.size = size;
  entry.segment = datagrams.segment == 0 ? size : std::min(size, datagrams.segment);
  entry.chunk = cursor.chunk;
  entry.offset = cursor.used;
  entry.stamp = stamp.count();
  entry.lap.store(pipe::lap_of(written_++), std::memory_order_release);
  cursor.used += (size + kCacheLine - 1) / kCacheLine * kCacheLine;
  return true;
}

void PipeWriter::tend() {
  if (++tendings_ % pipe::kIdleTendings != 0) return;
  const std::size_t touched = touched_ = std::max(touched_, reach_);
  while (touched_ > reach_ && is_free(touched_ - 1)) --touched_;
  if (touched_ < touched)
    madvise(header_->chunk(touched_), (touched - touched_) * pipe::kChunkBytes, MADV_REMOVE);
  reach_ = std::ranges::max(cursors_, {}, &Cursor::chunk).chunk + 1;
}

PipeReader::PipeReader(int file)
    : memory_(map_unnamed_memory(file, pipe::kBytes)),
      header_(reinterpret_cast<pipe::Header*>(memory_->bytes().data())) {}

std::optional<PipeReader::Batch> PipeReader::read(Nanos by) {
  const pipe::Entry& entry = header_->entries[read_ % pipe::kEntries];
  if (entry.lap.load(std::memory_order_acquire) != pipe::lap_of(read_) || Nanos{entry.stamp} > by)
    return std::nullopt;
  Batch batch{.traffic = entry.traffic, .segment = entry.segment, .stamp = Nanos{entry.stamp}};
  const std::size_t chunk = entry.chunk;
  const std::size_t offset = entry.offset;
  const std::size_t size = entry.size;
  header_->read.store(++read_, std::memory_order_release);
  if (batch.traffic > Traffic::clock || batch.segment == 0 || chunk >= pipe::kChunks ||
      offset + size > pipe::kChunkBytes)
    return batch;
  batch.bytes = {header_->chunk(chunk) + offset, size};
  batch.hold =
      BufferHold(header_->chunk(chunk), [memory = memory_, &count = header_->released[chunk]](void*) {
        count.fetch_add(1, std::memory_order_release);
      });
  batch.may_keep = chunk < pipe::kChunks / 2;
  return batch;
}

std::uint64_t PipeReader::overflows() const { return header_->overflows.load(std::memory_order_relaxed); }

}  // namespace fabric::runtime
