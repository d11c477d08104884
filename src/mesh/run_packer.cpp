#include "mesh/run_packer.h"

#include <limits>
#include <utility>

namespace fabric {
namespace {

using wire::kKindBytes;

// To send datagrams from where they arrived takes a call of their own, which costs what copying these would.
constexpr std::size_t kLeastUncopiedBytes = 32 << 10;

constexpr std::size_t kFirstBufferBytes = 4 << 10;
constexpr std::size_t kLongestPrefetch = 1536;

constexpr std::size_t kMostSetAside = 750;  // half of an ordinary datagram

bool has_stream(Bytes body, wire::StreamId stream) {
  wire::Run run;
  while (const std::size_t label =
             body.empty() ? 0 : wire::read_label(body, std::numeric_limits<std::size_t>::max(), run)) {
    if (run.stream == stream) return true;
    body = body.subspan(label + run.size());
  }
  return false;
}

const std::uint8_t* datagram_of(const wire::Run& run) { return run.data - run.label_bytes() - kKindBytes; }

// The first runs, as far as they lie as one batch of whole datagrams that this trunk can carry as they are.
struct ReadyMade {
  std::size_t runs = 0;
  Datagrams batch;
};

ReadyMade ready_made(std::span<const wire::Run> runs, wire::TrunkKind kind, std::size_t room) {
  const std::size_t segment = runs.front().datagram_bytes;
  if (segment == 0 || segment > room) return {};
  const std::uint8_t* const start = datagram_of(runs.front());
  const std::size_t most = std::min(kMaxBatchBytes / segment, kMaxBatchDatagrams) * segment;
  std::size_t count = 0;
  std::size_t size = 0;
  for (; count < runs.size() && size % segment == 0; ++count) {
    const wire::Run& run = runs[count];
    const std::size_t more = run.is_train() ? run.count * run.stride() : run.datagram_bytes;
    const bool fits = run.is_train() ? run.datagram_bytes == segment : more != 0 && more <= segment;
    if (!fits || size + more > most || datagram_of(run) != start + size ||
        wire::TrunkKind{start[size]} != kind)
      break;
    size += more;
  }
  return {count, {{start, size}, segment}};
}

// A picture that has waited for its time has left the cache, and is fetched a few packets ahead.
void add_by_packets(RunPacker& packer, const wire::Run& run) {
  constexpr std::size_t kLead = 3;
  const std::size_t stride = run.stride();
  for (std::size_t i = 0; i < run.count; ++i) {
    if (!run.is_train()) prefetch(run.data + (i + kLead) * stride, stride);
    packer.add(run.part(i, 1));
  }
}

}  // namespace

// As many as the datagram has room for, which it takes off the front of `rest`.
inline std::uint8_t RunPacker::add_packets(Rest& rest) {
  const auto free = static_cast<std::uint32_t>(datagram_end_ - next_);
  const std::uint32_t packets =
      rest.count * rest.packet_bytes <= free ? rest.count : free / rest.packet_bytes;
  const std::size_t size = std::size_t{packets} * rest.packet_bytes;
  copy_short(std::exchange(next_, next_ + size), {std::exchange(rest.data, rest.data + size), size});
  rest.first += packets;
  rest.count -= packets;
  return packets;
}

void RunPacker::add_in_parts(const wire::Run& run) {
  const std::uint32_t packet_bytes = run.packet_bytes;
  const std::size_t label_bytes = run.label_bytes();
  if (kKindBytes + label_bytes + packet_bytes > room_) {
    oversized_ += run.count;
    return;
  }
  // What has just been written may not have reached the cache, so nothing here reads it back needlessly.
  Rest rest{run.data, run.first, run.count, packet_bytes};
  if (run.stream == stream_ && wire::may_share(label_, run)) wire::label_count(label_) += add_packets(rest);
  // Packets that travel alone go ahead of a datagram that is mostly empty, which would otherwise be padded.
  // With one for each packet of sound, a link carried half as much again as its routes had booked.
  std::array<std::uint8_t, kMostSetAside> aside;
  std::size_t aside_bytes = 0;
  if (const std::size_t free = datagram_end_ - next_;
      next_ != nullptr && label_bytes + packet_bytes > free && 2 * free > room_ &&
      2 * (label_bytes + packet_bytes) > room_ && room_ - free <= aside.size()) {
    std::uint8_t* const body = datagram_end_ - room_ + kKindBytes;
    if (!has_stream({body, next_}, run.stream)) {
      aside_bytes = std::ranges::copy(body, next_, aside.data()).out - aside.data();
      next_ = body;
    }
  }
  while (rest.count > 0) {
    if (label_bytes + packet_bytes > std::size_t(datagram_end_ - next_)) open_datagram();
    std::uint8_t* const label = label_ = std::exchange(next_, next_ + label_bytes);
    wire::write_label(label, run);
    wire::put32(label + 4, rest.first);
    wire::label_count(label) = add_packets(rest);
    stream_ = run.stream;
  }
  if (aside_bytes == 0) return;
  open_datagram();
  next_ = std::copy_n(aside.data(), aside_bytes, next_);
}

void RunPacker::open_datagram() {
  const std::size_t most = std::min(kMaxBatchBytes / room_, kMaxBatchDatagrams) * room_;
  const std::size_t needed = next_ == nullptr ? room_ : datagram_end_ - buffer_.data() + room_;
  if (needed > std::min(buffer_.size(), most)) {
    flush();
    if (buffer_.size() < most) {
      own_ = Table<std::uint8_t>(std::min(std::max({4 * own_.size(), kFirstBufferBytes, room_}), most));
      buffer_ = own_;
    }
  }
  if (next_ == nullptr) {
    datagram_end_ = buffer_.data();
  } else {
    fullest_ = std::max(fullest_, room_ - (datagram_end_ - next_));
    std::memset(next_, 0, datagram_end_ - next_);
  }
  *datagram_end_ = static_cast<std::uint8_t>(kind_);
  next_ = datagram_end_ + kKindBytes;
  datagram_end_ += room_;
  if (const std::size_t used = datagram_end_ - buffer_.data();
      std::exchange(warm_, std::max(warm_, used)) < used)
    prefetch<true>(datagram_end_, std::min({room_, kLongestPrefetch, buffer_.size() - used}));
  stream_ = kNoStream;
}

// A batch's datagrams are padded to one size, which need be no more than the fullest of them. That saves a
// fifth of the bytes where packets of 1,200 travel alone.
void RunPacker::flush() {
  if (next_ == nullptr) return;
  std::uint8_t* const start = buffer_.data();
  const std::size_t last = room_ - (datagram_end_ - next_);
  const std::size_t others = (datagram_end_ - start) / room_ - 1;
  const std::size_t fullest = std::max(std::exchange(fullest_, 0), last);
  const std::size_t segment = fullest < room_ - room_ / 16 ? fullest : room_;
  for (std::size_t i = 1; i <= others && segment < room_; ++i)
    std::memmove(start + i * segment, start + i * room_, segment);
  next_ = datagram_end_ = nullptr;
  stream_ = kNoStream;
  datagrams_ += others + 1;
  send_({Bytes(start, others * segment + last), segment});
}

void RunPacker::flush(const wire::Cue& cue) {
  if (std::size_t(datagram_end_ - next_) < wire::Cue::kTailBytes) open_datagram();
  *(datagram_end_ - room_) = static_cast<std::uint8_t>(cue.kind());
  wire::put16(std::exchange(next_, next_ + wire::Cue::kTailBytes), cue.owed_from);
  flush();
  warm_ = 0;
}

std::size_t pack_runs(std::span<const wire::Run> runs, const Packaging& packaging, MutableBytes scratch,
                      const SendBatch& send) {
  constexpr std::size_t kLead = 4;
  // Packets of one size that travel alone need not be moved up afterwards.
  const std::size_t alone =
      runs.empty() ? 0 : kKindBytes + runs.front().label_bytes() + runs.front().packet_bytes;
  const auto is_alike = [&](const wire::Run& run) {
    return kKindBytes + run.label_bytes() + run.packet_bytes == alone;
  };
  const bool uniform = alone > packaging.room * 2 / 3 && std::ranges::all_of(runs, is_alike);
  RunPacker packer(uniform ? std::min(alone, packaging.room) : packaging.room, packaging.kind,
                   std::cref(send), scratch);
  bool copied = false;  // something waits in the packer
  for (std::size_t at = 0; at < runs.size();) {
    const ReadyMade ready = ready_made(runs.subspan(at), packaging.kind, packaging.room);
    const std::size_t end = at + std::max<std::size_t>(ready.runs, 1);
    const bool lone_train = ready.runs > 0 && runs[at].is_train() && end == runs.size() && !copied;
    if (ready.batch.bytes.size() >= kLeastUncopiedBytes || lone_train) {
      if (std::exchange(copied, false)) packer.flush();
      send(ready.batch);
      at = end;
    }
    for (; at < end; ++at, copied = true) {
      if (at + kLead < runs.size())
        prefetch(runs[at + kLead].data, std::min(runs[at + kLead].size(), kLongestPrefetch));
      runs[at].big ? add_by_packets(packer, runs[at]) : packer.add(runs[at]);
    }
  }
  packer.flush();
  return packer.oversized();
}

}  // namespace fabric
