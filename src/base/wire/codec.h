// All that the fabric knows of a compressed picture: one table of operations for each codec.
//
// A frame is never decoded. Its headers are read once, where it enters, to be sure that a receiver could
// start on it. From there to the output it is only bytes.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/io/bytes.h"
#include "base/io/format.h"

namespace fabric::wire {

using CodedFrame = std::vector<std::uint8_t>;

// Headers that a sender need not repeat in each frame, by kind and id.
using ParameterSets = std::map<std::pair<int, std::uint32_t>, std::vector<std::uint8_t>>;

// What one RTP payload shows by itself.
struct PayloadFacts {
  bool begins_field = false;  // no part of the picture itself comes before it
  bool second_field = false;
  bool dependent = false;  // a decoder cannot start on its frame
  bool has_parameter_sets = false;
  bool has_picture = true;     // or only headers
  bool may_end_field = false;  // it ends a slice, or something that may follow the last one
};

enum class FrameFault : std::uint8_t {
  none,
  malformed,
  oversized,
  other_picture,      // of another size or scan than its format's
  dependent,          // a decoder cannot start on it
  no_parameter_sets,  // it names one that it lacks
};

struct FrameVerdict {
  FrameFault fault = FrameFault::none;

  // As its headers state them, for `other_picture`.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t depth = 8;
  bool interlaced = false;
  bool other_sampling = false;
};

// One RTP payload of a frame that is to be sent.
struct Fragment {
  std::array<std::uint8_t, 4> header{};
  std::uint8_t header_bytes = 0;
  bool second_field = false;
  bool ends_field = false;
  Bytes body;
};

struct CodecOperations {
  // Nothing, for a payload that is not of this codec.
  std::optional<PayloadFacts> (*read_payload)(Bytes payload);

  // Of a payload that has some.
  void (*remember)(Bytes payload, ParameterSets& sets);

  // Appends the frame that the payloads carry, in order of sequence. False if they do not fit together.
  bool (*join)(std::span<const Bytes> payloads, CodedFrame& frame);

  // Adds the headers that a receiver needs to start on this frame, and checks that it can.
  FrameVerdict (*complete)(const Format& format, const ParameterSets& sets, CodedFrame& frame);

  // Appends the payloads of a frame that complete() has passed. They point into it.
  void (*cut)(const Format& format, FrameNumber number, Bytes frame, std::vector<Fragment>& fragments);

  // How many more payloads a usual frame may take than its bytes would fill.
  std::size_t short_payloads;
};

// Of a compressed format.
const CodecOperations& operations_of(const Format& format);

// complete(), and then the format's bound on size.
FrameVerdict admit_frame(const Format& format, const ParameterSets& sets, CodedFrame& frame);

// Of any codec. With its headers it fits a 1500-byte MTU, and leaves room for a tunnel's.
inline constexpr std::size_t kFragmentBytes = 1400;

// The payloads of a frame of the format's largest size.
std::size_t most_fragments(const Format& format);

}  // namespace fabric::wire
