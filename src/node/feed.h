// One flow as a node receives it: the first copy of each packet, from either plane, kept until playout.
#pragma once

#include "clock/stamp.h"
#include "io/bytes.h"
#include "media/mark.h"
#include "node/cadence.h"

namespace fabric {

enum class Arrival : std::uint8_t { stored, repeated, late, malformed };

class Feed {
 public:
  // Keeps at least `retention` of the flow, and expects it from packet `first` on.
  void open(const Cadence& cadence, Nanos retention, PacketNumber first);

  const Cadence& cadence() const { return *cadence_; }
  PacketNumber newest() const { return newest_; }
  PacketNumber number_of(std::uint16_t sequence) const { return unwrap(sequence, newest_); }

  // Half of all packets are second copies, so this test reads only the feed's first cache line if it can.
  bool has(PacketNumber packet) const {
    const std::int64_t age = newest_ - packet;
    if (age < kWindow) return age >= 0 && (window_ >> age & 1) != 0;
    return record(packet).tag == tag_of(packet);
  }

  Arrival store(PacketNumber number, Bytes packet, ClockLedger& ledger);

  // Sequence numbers are unwrapped against the newest packet, so a silent flow must be moved along.
  void keep_near(PacketNumber expected);

  // Mark::none once every packet of the frame is here. `stamps` then sums up their clock stamps.
  Mark check(const FrameParts& parts, StampSpan& stamps);

  // Of a frame that check() has just found complete. Returns the size.
  std::size_t copy(const FrameParts& parts, MutableBytes out) const;

 private:
  static constexpr std::int64_t kWindow = 64;

  struct Record {
    std::uint32_t tag;
    ClockStamp stamp;
  };

  static std::uint32_t tag_of(PacketNumber packet) { return packet.value << 1 | 1; }
  Record& record(PacketNumber packet) { return records_[packet.value & record_mask_]; }
  const Record& record(PacketNumber packet) const { return records_[packet.value & record_mask_]; }
  std::size_t position(std::int64_t unit) const { return (unit & unit_mask_) * unit_bytes_; }
  bool store_payload(std::int64_t unit, std::uint32_t timestamp, Bytes payload);

  PacketNumber newest_;
  std::uint64_t window_ = 0;  // bit n: the packet n before the newest is here
  std::uint32_t record_mask_ = 0;
  std::uint32_t unit_mask_ = 0;
  std::uint32_t unit_bytes_ = 0;
  std::uint32_t reach_ = 0;  // how many packets back from the newest are still intact
  ClockStamp noted_;
  const Cadence* cadence_ = nullptr;
  std::vector<Record> records_;
  std::vector<std::uint8_t> content_;

  // The frame last found complete, since many destinations may ask about it.
  PacketNumber complete_first_;
  PacketNumber complete_end_;
  StampSpan complete_stamps_;
};

}  // namespace fabric
