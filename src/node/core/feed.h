// One flow as a node receives it: the first copy of each packet, from either plane, kept until playout.
#pragma once

#include <memory>
#include <vector>

#include "base/media/mark.h"
#include "base/wire/trunk.h"
#include "clock/stamp.h"
#include "node/core/cadence.h"
#include "node/core/copies.h"

namespace fabric {

enum class Arrival : std::uint8_t { stored, repeated, late, malformed };

// In place: a copy of eleven bytes cannot be read back until every earlier store has reached the cache.
inline const ClockStamp& stamp_of(const wire::Run& run) {
  static_assert(std::is_standard_layout_v<ClockStamp> && sizeof(ClockStamp) == sizeof run.stamp);
  return reinterpret_cast<const ClockStamp&>(run.stamp);
}

// The packets lie end to end in a ring, as playout wants them. Stretches say which of them are there. While
// nothing is lost and the sender's claim about its clock stays the same, the latest is all that is read.
class Feed {
 public:
  // Expects the flow from packet `first` on, and keeps at least `retention` of it. `packing` must outlive it.
  Feed(const Packing& packing, Nanos retention, PacketNumber first);

  // Keeps at least this much from now on.
  void lengthen(Nanos retention);

  const Packing& packing() const { return *packing_; }
  PacketNumber newest() const { return latest_.end - 1; }
  PacketNumber last_stored() const { return latest_.first < latest_.end ? newest() : PacketNumber{}; }
  PacketNumber oldest() const { return latest_.end - reach_; }  // that it has room for
  PacketNumber number_of(std::uint32_t low_bits) const { return unwrap(low_bits, latest_.end); }

  bool has(PacketNumber packet) const { return next_missing(packet) != packet; }

  // The first packet from `packet` on that is not here, and the first that is (or `end`, if that is sooner).
  PacketNumber next_missing(PacketNumber packet) const;
  PacketNumber next_present(PacketNumber packet, PacketNumber end) const;

  // Takes the packets that it lacks. A second copy's bytes are not touched. With `later`, their bytes are
  // left to be copied from there, before anything but another store() is asked of the feed.
  Arrival store(const wire::Run& run, Copies* later = nullptr);

  // Packet numbers are unwrapped against the newest, so a silent flow must be moved along.
  void keep_near(PacketNumber expected);

  // Mark::none once every packet of the frame is here. `stamps` then sums up their clock stamps.
  Mark check(const FrameParts& parts, StampSpan& stamps) const;

  // Whether any packet has borne a tag, and whether any that it has of the frame is not of the stream named.
  bool is_tagged() const { return tagged_; }
  bool has_other_stream(const FrameParts& parts, StreamTag named) const;

  // Of a frame that check() has just found complete, and that is not lodged. Returns the size. Unless this
  // thread `reads_back` the copy, a long one bypasses the cache.
  std::size_t copy(const FrameParts& parts, MutableBytes out, bool reads_back = true) const;

  // Likewise, the size of a compressed one.
  std::size_t coded_size(const FrameParts& parts) const;

  Bytes picture(FrameNumber frame) const;  // likewise, where it lies

  // A picture of which nothing has come may be lodged in other memory, which then takes its packets in place
  // of the ring. That memory must last until it is left, or until the feed has gone.
  bool may_lodge(FrameNumber frame) const;
  void lodge(FrameNumber frame, std::uint8_t* room) { lodgings_.push_back({frame, room}); }
  bool needs(const std::uint8_t* room) const;  // it holds a picture that the feed would still give or take

  // Returns a copy, to and from, that the caller must make before anything more is asked. It may be empty.
  std::pair<MutableBytes, const std::uint8_t*> leave(const std::uint8_t* room);

  // Fetch the memory that store(), or copy(), is about to use.
  void prefetch_store(const wire::Run& run) const;
  void prefetch_copy(const FrameParts& parts) const;

 private:
  // Packets that are here, with one claim and tag.
  struct Stretch {
    PacketNumber first;
    PacketNumber end;
    ClockStamp stamp;
    StreamTag tag = kUntagged;

    bool is_like(const ClockStamp& other, StreamTag other_tag) const {
      return stamp.claim() == other.claim() && tag == other_tag;
    }
  };

  struct Lodging {
    FrameNumber frame;
    std::uint8_t* room;
  };

  // The size of a compressed frame's packets.
  struct Sizing {
    std::int64_t frame;
    std::uint16_t packet_bytes;
  };

  struct Free {
    std::pmr::memory_resource* resource;
    std::size_t size;
    void operator()(std::uint8_t* ring) const { resource->deallocate(ring, size); }
  };
  using Ring = std::unique_ptr<std::uint8_t, Free>;

  std::size_t ring_bytes() const { return ring_.get_deleter().size; }
  std::size_t offset_of(PacketNumber packet) const {
    return static_cast<std::uint64_t>(packet.value) % reach_ * packet_bytes_;
  }
  const Stretch& stretch_from(PacketNumber packet) const;  // the first that ends after it, or the latest
  bool is_sound(const wire::Run& run) const;
  bool keeps_packet_size(PacketNumber first, const wire::Run& run);
  void write_coded(PacketNumber first, const wire::Run& run, Copies* later);
  PacketNumber first_of_use() const;
  void write(PacketNumber first, const wire::Run& run, Copies* later);
  void write_pictures(PacketNumber first, const wire::Run& run, Copies* later);
  PacketNumber start_of(FrameNumber frame) const { return {frame.value * packing_->packets_per_unit()}; }
  std::uint8_t* place_of(FrameNumber frame) const;
  void append(const Stretch& stretch);
  void fill(const Stretch& stretch);

  Stretch latest_;           // empty until a packet comes
  PacketNumber whole_from_;  // no packet is missing from here on, though the ring may have let some go
  std::uint32_t reach_ = 0;  // the ring's size, in packets
  std::uint32_t packet_bytes_;
  bool tagged_ = false;
  bool compressed_;
  const Packing* packing_;
  Ring ring_{nullptr, {}};
  std::vector<Stretch> earlier_;  // in order
  std::vector<Lodging> lodgings_;
  std::unique_ptr<std::vector<Sizing>> sizings_;  // if compressed
};

}  // namespace fabric
