// The recent past of every stream that passes through a process.
//
// Runs stay in the buffers that they arrived in. An index, written in order of arrival, chains each one to
// the run before it in its stream, so that keeping a run costs one sequential write.
#pragma once

#include <deque>
#include <limits>

#include "mesh/streams.h"

namespace fabric {

// After a stall, a node still writes frames that are up to this late, so that a recording has no gap.
inline constexpr Nanos kLatestFrame = 100ms;

class Backlog {
 public:
  // Media is kept for a `grace` past its use, for the takes of a node that wakes late, as far as this much
  // memory goes.
  static constexpr std::uint64_t kMostBytesPastUse = 16 << 20;

  // The end of one stream's chain. It lives beside the stream's other forwarding state.
  struct Chain {
    std::uint64_t newest = 0;
  };

  explicit Backlog(Nanos retention, Nanos grace = 0ns) : retention_(retention), grace_(grace) {}

  void lengthen(Nanos retention) { retention_ = std::max(retention_, retention); }

  // Keeps the buffer of the runs that are about to be added.
  void keep(LocalTime now, const BufferHold& hold);

  void add(Chain& chain, const Run& run, bool in_order) {
    if (next_ - oldest_ == entries_.size()) [[unlikely]]
      grow();
    Entry& entry = entries_[next_ & mask_];
    entry.run = run;
    entry.back = chain.newest < oldest_ ? 0 : next_ - chain.newest;
    entry.in_order = in_order;
    prefetch<true>(&entries_[(next_ + 16) & mask_], 1);
    chain.newest = next_++;
    packets_ += run.count;
    bytes_ += run.size();
  }

  // Forgets what is too old. Past `most` packets it forgets the oldest too: after a stall, media that came
  // lately is not all recent.
  void expire(LocalTime now, std::uint64_t most = std::numeric_limits<std::uint64_t>::max());

  struct Found {
    std::span<const Run> runs;           // in sequence, each packet once; valid until the next call
    std::optional<PacketRange> missing;  // spans every packet of the range that should be here and is not
  };
  Found find(Chain chain, PacketRange range);

  // The number after that of the stream's newest live packet.
  std::optional<std::uint32_t> next_sequence(Chain chain) const;

 private:
  struct Entry {
    Run run;
    std::uint32_t back;  // how many entries earlier the stream's last run is, or 0
    bool in_order;
  };
  struct Kept {
    BufferHold hold;
    LocalTime time;
    std::uint64_t first;
    std::uint64_t packets_before;
    std::uint64_t bytes_before;
  };

  // Visits a chain from its newest entry, for as long as `visit` returns true.
  template <class Visit>
  void walk(Chain chain, Visit visit) const;
  void grow();

  Table<Entry> entries_;
  std::uint64_t mask_ = 0;
  std::uint64_t oldest_ = 1;
  std::uint64_t next_ = 1;
  std::uint64_t packets_ = 0;  // ever added
  std::uint64_t bytes_ = 0;    // likewise
  Nanos retention_;
  Nanos grace_;
  std::deque<Kept> kept_;
  std::deque<Kept> past_use_;  // before those, each with the time at which it came to be
  std::vector<Run> found_;
};

}  // namespace fabric
