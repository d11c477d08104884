// Writes a node's output ring (media/ring_layout.h).
#pragma once

#include "base/io/format.h"
#include "base/io/io.h"
#include "base/media/output.h"
#include "base/media/ring_layout.h"
#include "plant/plant.h"

namespace fabric {

// Destinations are named by their position among those that the node has had since it started. Each that a
// later edition adds has a ring of its own, so that no reader of the others sees anything move.
class RingWriter {
 public:
  // A large picture has more slots than its readers are promised, so that some can be filled ahead.
  static constexpr std::uint32_t kMostSlots = kOutputFramesKept + 4;

  RingWriter(const Plant& plant, ProcessId self, Io& io);

  // For any thread: maps the rings that an edition needs, which is too slow for the machine's.
  static void prepare(const Plant& plant, ProcessId self, Io& io);
  void take_edition(const Plant& plant, ProcessId self);

  // The last frame that was written for the destination, by this process or the one before it.
  FrameNumber last_frame(std::size_t index) const;

  // The same, unless its process had no routes, and so may not have known the date.
  FrameNumber last_dated_frame(std::size_t index) const;

  // Takes the destination's next slot from its readers, or one after that, and returns the room for the
  // levels' bytes.
  MutableBytes begin(std::size_t index, std::uint32_t ahead = 0);

  std::uint8_t* room(std::size_t index, std::uint32_t ahead = 0) const {
    return slot(places_[index], ahead) + places_[index].content_offset;
  }
  std::uint32_t slot_count(std::size_t index) const { return places_[index].slot_count; }
  std::uint32_t slot_number(std::size_t index, std::uint32_t ahead) const {
    return (places_[index].head + ahead) % places_[index].slot_count;
  }

  // Fetches the start of that slot.
  void prefetch_for(std::size_t index) const;
  void prefetch_flow(FlowId flow) const { prefetch(&source_of_[flow], 1); }

  // Whether its ring has layout 2, and then the offset by which a level may name its next slot.
  bool may_share(std::size_t index) const { return index < sharers_; }
  std::uint32_t shared_offset(std::size_t index) const {
    return kSharedLevel | (slot(places_[index]) - first_ring_) / kSlotUnit;
  }

  // Describes the levels, and publishes the slot. Their bytes lie in that room, unless they have such an
  // offset.
  void finish(std::size_t index, const OutputFrame& frame, std::span<const Format> formats,
              std::span<const std::uint32_t> shared);

  // What one level's bytes may take up in the room.
  static std::size_t level_room(const Format& format);

 private:
  struct Place {
    std::uint8_t* slots;
    std::uint64_t* published_head;
    std::uint32_t slot_bytes;
    std::uint16_t content_offset;
    std::uint16_t slot_count;
    std::uint64_t head;
  };

  struct Layout;

  void open(const Plant& plant, const Layout& layout, MutableBytes ring,
            std::uint32_t version = kRingVersion);
  static std::uint8_t* slot(const Place& place, std::uint32_t ahead = 0);

  Io* io_;
  std::span<RingEntry> first_entries_;
  const std::uint8_t* first_ring_ = nullptr;
  std::size_t sharers_ = 0;
  DestinationId next_added_;  // the lowest id that may yet need a ring
  std::vector<Place> places_;
  std::vector<SourceId> source_of_;  // by flow
};

}  // namespace fabric
