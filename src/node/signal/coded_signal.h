// The test signal's block inside a compressed frame. docs/judge.md gives the layouts.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/io/bytes.h"
#include "base/io/format.h"

namespace fabric {

// An H.264 frame is a grey picture that any decoder takes, with the block as user data, and its size varies.
// A JPEG XS frame has true headers around the block, and one size, as ST 2110-22 asks. It cannot be decoded.
class CodedSignal {
 public:
  using WriteBlock = std::function<void(MutableBytes)>;

  explicit CodedSignal(const Format& format);

  // Returns the frame's size. Any `variety` gives one between about half of the format's rate and all of it.
  std::size_t write(FrameNumber frame, std::uint64_t variety, const WriteBlock& write_block,
                    MutableBytes out);

 private:
  using Buffer = std::vector<std::uint8_t>;

  std::size_t write_segment(const WriteBlock& write_block, MutableBytes out) const;

  Format format_;
  Buffer before_;                 // the block
  std::array<Buffer, 2> slices_;  // H.264: successive IDR pictures must differ in their id
  Buffer message_;
};

}  // namespace fabric
