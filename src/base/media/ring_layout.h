// The output ring, one shared-memory file a node. docs/ring.md describes it for readers.
//
//   RingHeader | one head a destination (uint64) | one RingEntry a destination | each destination's slots
//   slot:  SlotHeader | one SlotLevel a level | the levels' bytes
//
// Fields are in the host's byte order. A destination's head counts the frames written so far, and write
// number w (from 0) goes to slot w % slot_count. The writer sets the slot's `sequence` to 0, fills the slot,
// sets `sequence` to w + 1, and then the head to w + 1. A copy is good if `sequence` is w + 1 before and
// after.
//
// In layout 2, which a node writes only if its plant file asks, a level may name another destination's slot
// for the same frame, whose same level has the bytes. They are good if that slot had this frame's number, and
// one `sequence` other than 0, before and after.
#pragma once

#include <cstdint>

namespace fabric {

inline constexpr std::uint64_t kRingMagic = 0x474E495242414600;  // "\0FABRING" on a little-endian host
inline constexpr std::uint32_t kRingVersion = 1;
inline constexpr std::uint32_t kSharingRingVersion = 2;

// In a level's offset: the other bits say where that other slot lies in the file, in these units.
inline constexpr std::uint32_t kSharedLevel = 1U << 31U;
inline constexpr std::uint64_t kSlotUnit = 64;
inline constexpr std::uint32_t kNoSource = ~std::uint32_t{0};

struct RingHeader {
  std::uint64_t magic;  // written last
  std::uint32_t version;
  std::uint32_t destination_count;
  std::uint64_t heads_offset;
  std::uint64_t entries_offset;
};

struct RingEntry {
  char name[128];             // ends with a zero byte
  std::uint32_t destination;  // its position in the plant file
  std::uint32_t level_count;
  std::uint64_t slots_offset;  // from the start of the file
  std::uint64_t slot_bytes;
  std::uint32_t slot_count;
  std::uint32_t rate_num;
  std::uint32_t rate_den;
  std::uint32_t reserved;
};

struct SlotHeader {
  std::uint64_t sequence;
  std::int64_t frame;      // from the epoch, at the destination's rate
  std::int64_t due_ns;     // plant time
  std::uint8_t alignment;  // Alignment
  std::uint8_t fallback;   // as in an OutputFrame
  std::uint8_t reserved[2];
  std::uint32_t within_ns;  // if it is `bounded`
};

struct SlotLevel {
  std::uint32_t source;  // its position in the plant file, or kNoSource
  std::uint32_t offset;  // from the start of the slot
  std::uint32_t size;
  std::uint8_t essence;        // Essence
  std::uint8_t mark;           // Mark
  std::uint8_t first_channel;  // of the flow, from 1, if the route names channels; else 0
  std::uint8_t last_channel;
};

}  // namespace fabric
