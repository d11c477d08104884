// What is most wrong with a foreign stream, as its node tells the registry.
#pragma once

#include <cstdint>

namespace fabric {

// Gravest first. Each says what its detail is.
enum class InputFault : std::uint8_t {
  none,
  not_intra,          // it is compressed, and cannot be cut on every frame
  wrong_sampling,     // its pictures are not 4:2:2 of 8 or 10 bits
  wrong_picture,      // a SentPicture
  wrong_sample_rate,  // in Hz
  wrong_sound,        // the bytes that it sends for one instant
  wrong_rate,         // the RTP ticks between its pictures
  wrong_type,         // the payload type that it sends
  unreadable,         // its packets are not of the level's essence
  no_parameter_sets,  // its frames name one that it has not sent
  oversized_frame,    // the Mbit/s that its largest frame needs
  malformed_frame,    // all its packets came, and do not make one picture
  filtered,           // the IPv4 address that its packets come from, which no leg states
  unrelated,          // to its picture, but by arrival, which its source does not accept
  stranger,           // likewise, which the registry does not show to be its registered sender
  other_sender,       // likewise, which has played under another sender_id or is not where this one's was
  early,              // by how many milliseconds
  late,               // how many milliseconds of input buffer it needed
  lossy,              // every leg loses packets
  vague,              // its or its picture's timestamps are too uneven, or too few, to place it to a sample
  jumped,             // its timestamps stepped
  slipped,            // it was moved on the timeline
  weak_leg,           // which, from 1
  unlike_legs,        // which, from 1, has another sender than the one that plays
  unlocked,           // it is declared to be locked to plant time, and its timestamps belie that
};

struct InputTrouble {
  InputFault fault = InputFault::none;
  std::int64_t detail = 0;

  // As one number, which is 0 for none.
  std::int64_t packed() const { return detail << 8 | static_cast<std::int64_t>(fault); }
  static InputTrouble unpack(std::int64_t packed) {
    if ((packed & 0xFF) > static_cast<std::int64_t>(InputFault::unlocked)) return {};
    return {static_cast<InputFault>(packed & 0xFF), packed >> 8};
  }

  bool operator==(const InputTrouble&) const = default;
};

// As its row headers show it.
struct SentPicture {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t depth = 8;
  bool interlaced = false;

  std::int64_t packed() const {
    return std::int64_t{width} << 28 | std::int64_t{height} << 8 | depth << 1 | (interlaced ? 1 : 0);
  }
  static SentPicture unpack(std::int64_t packed) {
    const auto bits = [&](int low, int count) {
      return static_cast<std::uint32_t>(packed >> low & ((1 << count) - 1));
    };
    return {bits(28, 20), bits(8, 20), bits(1, 7), bits(0, 1) != 0};
  }

  bool operator==(const SentPicture&) const = default;
};

}  // namespace fabric
