// One flow as a node receives it: the first copy of each packet, from either plane, kept until playout.
#pragma once

#include <memory>

#include "base/io/bytes.h"
#include "base/media/mark.h"
#include "clock/stamp.h"
#include "node/core/cadence.h"

namespace fabric {

enum class Arrival : std::uint8_t { stored, repeated, late, malformed };

// The layout that the feeds of one format share, and their memory, which is reused so that a take touches no
// new page. It must outlive them.
class FeedShelf {
 public:
  // Each feed keeps at least `retention` of its flow.
  FeedShelf(const Format& format, Nanos retention, std::size_t data_bytes = kMaxDataBytes);

  const Packing& packing() const { return packing_; }

 private:
  friend class Feed;

  struct Record {
    std::uint32_t tag;
    ClockStamp stamp;
  };
  struct Return {
    FeedShelf* shelf;
    void operator()(Record* block) const { shelf->spare_.push_back(block); }
  };

  struct Free {
    std::pmr::polymorphic_allocator<Record> allocator;
    std::size_t size = 0;
    void operator()(Record* block) { allocator.deallocate(block, size); }
  };

  // One feed's records, all empty, followed by room for its content.
  using Block = std::unique_ptr<Record, Return>;
  Block take();

  Packing packing_;
  std::size_t units_;
  std::size_t records_;
  std::int64_t reach_;  // how many packets back from the newest are still intact
  std::vector<std::unique_ptr<Record, Free>> blocks_;
  std::vector<Record*> spare_;
};

class Feed {
 public:
  // Expects the flow from packet `first` on.
  Feed(FeedShelf& shelf, PacketNumber first) : newest_(first - 1), block_(shelf.take()) {}

  const Packing& packing() const { return shelf().packing_; }
  PacketNumber newest() const { return newest_; }
  PacketNumber number_of(std::uint16_t sequence) const { return unwrap(sequence, newest_); }

  // Half of all packets are second copies, so this test reads nothing outside the feed itself if it can.
  bool has(PacketNumber packet) const {
    const std::int64_t age = newest_ - packet;
    if (age < kWindow) return age >= 0 && (window_ >> age & 1) != 0;
    return record(packet).tag == tag_of(packet);
  }

  Arrival store(PacketNumber number, Bytes packet, ClockLedger& ledger);

  // Sequence numbers are unwrapped against the newest packet, so a silent flow must be moved along.
  void keep_near(PacketNumber expected);

  // Mark::none once every packet of the frame is here. `stamps` then sums up their clock stamps.
  Mark check(const FrameParts& parts, StampSpan& stamps) const;

  // Of a frame that check() has just found complete. Returns the size.
  std::size_t copy(const FrameParts& parts, MutableBytes out) const;

  // Fetch the memory that store(), or check() and copy(), are about to use.
  void expect_store(PacketNumber number) const;
  void expect_copy(const FrameParts& parts) const;

 private:
  using Record = FeedShelf::Record;
  static constexpr std::int64_t kWindow = 64;

  static std::uint32_t tag_of(PacketNumber packet) { return packet.value << 1 | 1; }
  const FeedShelf& shelf() const { return *block_.get_deleter().shelf; }
  Record& record(PacketNumber packet) const { return block_.get()[packet.value & (shelf().records_ - 1)]; }
  std::uint8_t* content(std::int64_t unit) const {
    auto* start = reinterpret_cast<std::uint8_t*>(block_.get() + shelf().records_);
    return start + (unit & (shelf().units_ - 1)) * packing().unit_bytes();
  }
  bool store_payload(std::int64_t unit, std::uint32_t timestamp, Bytes payload);

  PacketNumber newest_;
  std::uint64_t window_ = 0;  // bit n: the packet n before the newest is here
  FeedShelf::Block block_;
};

}  // namespace fabric
