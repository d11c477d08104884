#include "base/wire/codec.h"

#include <cassert>

#include "base/wire/h264.h"
#include "base/wire/jpeg_xs.h"

namespace fabric::wire {

const CodecOperations& operations_of(const Format& format) {
  assert(format.compressed());
  return format.codec == Codec::h264 ? h264::kOperations : jpeg_xs::kOperations;
}

FrameVerdict admit_frame(const Format& format, const ParameterSets& sets, CodedFrame& frame) {
  const FrameVerdict verdict = operations_of(format).complete(format, sets, frame);
  const bool oversized = verdict.fault == FrameFault::none && frame.size() > format.max_frame_bytes();
  return oversized ? FrameVerdict{FrameFault::oversized} : verdict;
}

std::size_t most_fragments(const Format& format) {
  return format.max_frame_bytes() / kFragmentBytes + operations_of(format).short_payloads;
}

}  // namespace fabric::wire
