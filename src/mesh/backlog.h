// The recent past of every stream that passes through a process.
//
// Packets stay in the buffers that they arrived in. An index, written in order of arrival, chains each one to
// the packet before it in its stream, so that keeping a packet costs one sequential 16-byte write.
#pragma once

#include <deque>
#include <limits>

#include "mesh/streams.h"

namespace fabric {

class Backlog {
 public:
  // The end of one stream's chain. It lives beside the stream's other forwarding state.
  struct Chain {
    std::uint64_t newest = 0;
  };

  explicit Backlog(Nanos retention) : retention_(retention) {}

  // Keeps the buffer of the packets that are about to be added.
  void keep(LocalTime now, const BufferHold& hold);

  void add(Chain& chain, Bytes packet, bool in_order) {
    if (next_ - oldest_ == entries_.size()) [[unlikely]]
      grow();
    entries_[next_ & mask_] = {
        .data = packet.data(),
        .back = static_cast<std::uint32_t>(chain.newest < oldest_ ? 0 : next_ - chain.newest),
        .sequence = wire::rtp_sequence(packet.data()),
        .size_and_order = static_cast<std::uint16_t>(packet.size() << 1 | (in_order ? 1 : 0))};
    __builtin_prefetch(&entries_[(next_ + 32) & mask_], 1);
    chain.newest = next_++;
  }

  // Forgets what is too old. Past `most` packets it forgets the oldest too: after a stall, media that came
  // lately is not all recent.
  void expire(LocalTime now, std::uint64_t most = std::numeric_limits<std::uint64_t>::max());

  struct Found {
    std::span<const Bytes> packets;      // in sequence, each once; valid until the next call
    std::optional<PacketRange> missing;  // spans every packet of the range that should be here and is not
  };
  Found find(Chain chain, PacketRange range);

  // The sequence number after the stream's newest live packet.
  std::optional<std::uint16_t> next_sequence(Chain chain) const;

 private:
  struct Entry {
    const std::uint8_t* data;
    std::uint32_t back;  // how many entries earlier the stream's last packet is, or 0
    std::uint16_t sequence;
    std::uint16_t size_and_order;

    bool in_order() const { return (size_and_order & 1) != 0; }
  };
  struct Kept {
    BufferHold hold;
    LocalTime time;
    std::uint64_t first;
  };

  // Visits a chain from its newest entry, for as long as `visit` returns true.
  template <class Visit>
  void walk(Chain chain, Visit visit) const;
  void grow();

  Table<Entry> entries_;
  std::uint64_t mask_ = 0;
  std::uint64_t oldest_ = 1;
  std::uint64_t next_ = 1;
  Nanos retention_;
  std::deque<Kept> kept_;
  std::vector<Bytes> found_;
};

}  // namespace fabric
