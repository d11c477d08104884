#include "node/edge/coded_buffer.h"

#include <algorithm>
#include <utility>

namespace fabric::edge {
namespace {

// Sequence numbers put no more than this many packets in order.
constexpr std::size_t kMostCodedParts = 32'000;

// H.264 has 288 ids, and no encoder uses more than a few. Each change copies them all.
constexpr std::size_t kMostParameterSets = 32;

constexpr int kSureOfSlices = 8;  // frames

}  // namespace

CodedBuffer::CodedBuffer(const Format& format, Nanos span)
    : format_(format), codec_(wire::operations_of(format)), frames_(span / frame_period(format.rate) + 2) {}

Buffer::Stored CodedBuffer::store(std::int64_t ticks, const wire::RtpPacket& packet) {
  const std::optional<wire::PayloadFacts> facts = codec_.read_payload(packet.payload);
  if (!facts) return Stored::malformed;
  // A stream starts afresh after a step too, and its sender may never repeat its parameter sets.
  if (std::exchange(cleared_, false) &&
      std::exchange(sender_, packet.header.ssrc).value_or(packet.header.ssrc) != packet.header.ssrc) {
    sets_ = assumed_;
    marks_slices_ = false;
  }

  // Some senders stamp parameter sets a little early, or as the picture before. They belong to the next.
  const bool only_sets = facts->has_parameter_sets && !facts->has_picture;
  std::int64_t index = frame_index(format_, ticks);
  if (only_sets && trails(index, packet.header.sequence)) ++index;
  Frame& frame = frames_[ring_slot(index, frames_.size())];
  if (frame.index < index) {
    if (const Frame* ended = find(index - 1)) count_ends(*ended);
    frame = {.index = index, .parts = std::move(frame.parts), .bytes = std::move(frame.bytes), .sets = sets_};
    frame.parts.clear();
    frame.bytes.clear();
  }
  if (frame.index != index) return Stored::repeated;

  // Two pictures of a sender that is too fast may be nearest to one frame, and must not be mixed.
  std::optional<std::int64_t>& stamped = frame.ticks[facts->second_field ? 1 : 0];
  if (!only_sets && std::abs(stamped.value_or(ticks) - ticks) > kMostCrept) return Stored::repeated;
  if (!only_sets) stamped = ticks;

  const std::uint16_t sequence = packet.header.sequence;
  const auto place = std::ranges::partition_point(
      frame.parts, [&](const Part& part) { return wrapped_lead(part.sequence, sequence) < 0; });
  if (place != frame.parts.end() && place->sequence == sequence) return Stored::repeated;
  if (facts->has_parameter_sets) note_sets(index, packet.payload);
  if (packet.header.marker && facts->may_end_field && format_.codec == Codec::h264 && ++frame.ends > 1)
    marks_slices_ = true;

  // With room for the payloads' headers, and for padding.
  const std::size_t room = format_.max_frame_bytes() * 9 / 8 + 2 * kMaxRtpBytes;
  if (frame.bytes.size() + packet.payload.size() > room || frame.parts.size() == kMostCodedParts) {
    frame.overflow += packet.payload.size();
    return Stored::yes;
  }
  frame.parts.insert(place, {sequence, packet.header.marker, static_cast<std::uint32_t>(frame.bytes.size()),
                             static_cast<std::uint32_t>(packet.payload.size())});
  frame.bytes.reserve(room);
  frame.bytes.insert(frame.bytes.end(), packet.payload.begin(), packet.payload.end());
  return Stored::yes;
}

bool CodedBuffer::trails(std::int64_t index, std::uint16_t sequence) const {
  const Frame* frame = find(index);
  return frame != nullptr && frame->ends > 0 && !frame->parts.empty() && frame->parts.back().marker &&
         wrapped_lead(sequence, frame->parts.back().sequence) > 0;
}

void CodedBuffer::count_ends(const Frame& ended) {
  frames_alike_ =
      std::exchange(usual_ends_, ended.ends) == ended.ends ? std::min(frames_alike_ + 1, kSureOfSlices) : 0;
  if (frames_alike_ == kSureOfSlices && usual_ends_ == 1) marks_slices_ = false;
}

// The next frame's first packet shows that none was lost. So does the count, if the sender keeps to one.
bool CodedBuffer::may_lack_slices(const Frame& frame, std::int64_t index) const {
  if (!marks_slices_ || (frames_alike_ == kSureOfSlices && frame.ends == usual_ends_)) return false;
  const Frame* next = find(index + 1);
  return next == nullptr || next->parts.empty() || !has_its_start(*next, index + 1);
}

// Frames before this one keep the sets that they were coded with.
void CodedBuffer::note_sets(std::int64_t index, Bytes payload) {
  wire::ParameterSets sets = sets_->size() < kMostParameterSets ? *sets_ : wire::ParameterSets{};
  codec_.remember(payload, sets);
  if (sets != *sets_) sets_ = std::make_shared<wire::ParameterSets>(std::move(sets));
  for (Frame& frame : frames_) {
    if (frame.index >= index) frame.sets = sets_;
  }
}

void CodedBuffer::assume(const wire::ParameterSets& sets) {
  if (sets != *assumed_) sets_ = assumed_ = std::make_shared<wire::ParameterSets>(sets);
}

void CodedBuffer::inherit(const wire::ParameterSets& sets) {
  if (sets_ != assumed_ || sets == *sets_) return;  // it has heard some itself
  sets_ = std::make_shared<wire::ParameterSets>(sets);
  for (Frame& frame : frames_) frame.sets = sets_;
}

const CodedBuffer::Frame* CodedBuffer::find(std::int64_t index) const {
  const Frame& frame = frames_[ring_slot(index, frames_.size())];
  return frame.index == index ? &frame : nullptr;
}

std::size_t CodedBuffer::bytes_sent(std::int64_t index) const {
  const Frame* frame = find(index);
  return frame != nullptr ? frame->bytes.size() + frame->overflow : 0;
}

// Only the frame before tells where this one began. If that lacks its end, one missing packet is that end.
bool CodedBuffer::has_its_start(const Frame& frame, std::int64_t index) const {
  const Frame* before = find(index - 1);
  if (before == nullptr || before->parts.empty()) return false;
  const Part& last = before->parts.back();
  const auto lead = wrapped_lead(frame.parts.front().sequence, last.sequence);
  return lead == 1 || (lead == 2 && !last.marker);
}

std::size_t CodedBuffer::fetch(std::int64_t index, MutableBytes out) const {
  verdict_ = {};
  const Frame* frame = find(index);
  if (frame == nullptr) return 0;
  if (frame->overflow > 0) {
    verdict_ = {wire::FrameFault::oversized};
    return 0;
  }
  const std::vector<Part>& parts = frame->parts;
  if (!parts.back().marker || may_lack_slices(*frame, index) ||
      wrapped_lead(parts.back().sequence, parts.front().sequence) + 1 != std::ssize(parts))
    return 0;

  payloads_.clear();
  for (const Part& part : parts) payloads_.push_back(Bytes(frame->bytes).subspan(part.at, part.size));
  joined_.clear();
  // What was lost may have been new parameter sets, so such a frame plays only if it has its own.
  const bool from_start = has_its_start(*frame, index);
  const wire::ParameterSets none;
  const wire::FrameVerdict verdict =
      codec_.join(payloads_, joined_) ? wire::admit_frame(format_, from_start ? *frame->sets : none, joined_)
                                      : wire::FrameVerdict{wire::FrameFault::malformed};
  // A first field ends with a marker too.
  const Frame* next = find(index + 1);
  const bool to_end = !format_.sent_by_field() || frame->ticks[1] ||
                      (next != nullptr && !next->parts.empty() && has_its_start(*next, index + 1));
  if (from_start && to_end) verdict_ = verdict;
  if (verdict.fault != wire::FrameFault::none || joined_.size() > out.size()) return 0;
  std::ranges::copy(joined_, out.begin());
  return joined_.size();
}

void CodedBuffer::drop_from(std::int64_t ticks) {
  for (Frame& frame : frames_) {
    if (frame.index >= frame_index(format_, ticks)) frame.index.reset();
  }
}

void CodedBuffer::clear() {
  for (Frame& frame : frames_) frame.index.reset();
  cleared_ = true;
}

}  // namespace fabric::edge
