// Writes a node's output ring (media/ring_layout.h).
#pragma once

#include "io/io.h"
#include "media/output.h"
#include "media/ring_layout.h"

namespace fabric {

// Destinations are named by their position among the node's own.
class RingWriter {
 public:
  RingWriter(const Plant& plant, ProcessId self, Io& io);

  // Takes the destination's next slot from its readers, and returns the room for the levels' bytes.
  MutableBytes begin(std::size_t index);

  // Fetches the start of that slot.
  void expect(std::size_t index) const;
  void expect_flow(FlowId flow) const { __builtin_prefetch(&source_of_[flow]); }

  // Describes the levels, whose bytes lie in that room, and publishes the slot.
  void finish(std::size_t index, const OutputFrame& frame, std::span<const Format> formats);

  // What one level's bytes may take up in the room.
  static std::size_t level_room(const Format& format);

 private:
  struct Place {
    std::size_t slots_offset;
    std::uint32_t slot_bytes;
    std::uint32_t slot_count;
    std::uint32_t content_offset;
    std::uint64_t head;
  };

  std::uint8_t* slot(const Place& place) const;

  MutableBytes ring_;
  std::uint64_t* heads_ = nullptr;
  std::vector<Place> places_;
  std::vector<SourceId> source_of_;  // by flow
};

}  // namespace fabric
