// A compressed stream's recent packets. A frame is put together, and checked, when it is to be captured.
#pragma once

#include "base/wire/codec.h"
#include "node/edge/buffers.h"

namespace fabric::edge {

class CodedBuffer final : public Buffer {
 public:
  CodedBuffer(const Format& format, Nanos span);

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override;
  std::size_t fetch(std::int64_t index, MutableBytes out) const override;
  void drop_from(std::int64_t ticks) override;
  void clear() override;

  // Why the last fetch() gave nothing. Lost packets are no fault of the frame's.
  const wire::FrameVerdict& verdict() const { return verdict_; }
  std::size_t bytes_sent(std::int64_t index) const;  // of that frame, whether or not they were kept

  // Those that its sender is known to use, before it has sent any.
  void assume(const wire::ParameterSets& sets);
  const wire::ParameterSets& parameter_sets() const { return *sets_; }
  void inherit(const wire::ParameterSets& sets);  // those that it sent before this process listened

 private:
  using Sets = std::shared_ptr<const wire::ParameterSets>;

  struct Part {
    std::uint16_t sequence = 0;
    bool marker = false;
    std::uint32_t at = 0;
    std::uint32_t size = 0;
  };
  struct Frame {
    std::optional<std::int64_t> index;
    std::array<std::optional<std::int64_t>, 2> ticks;  // of each field
    std::vector<Part> parts;                           // in the order of their sequence numbers
    std::vector<std::uint8_t> bytes;
    std::size_t overflow = 0;  // bytes that it had no room for
    int ends = 0;              // markers on packets that could end it
    Sets sets;                 // as its sender had left them by then
  };

  const Frame* find(std::int64_t index) const;
  bool has_its_start(const Frame& frame, std::int64_t index) const;
  void note_sets(std::int64_t index, Bytes payload);
  bool trails(std::int64_t index, std::uint16_t sequence) const;
  void count_ends(const Frame& ended);
  bool may_lack_slices(const Frame& frame, std::int64_t index) const;

  Format format_;
  const wire::CodecOperations& codec_;
  std::vector<Frame> frames_;
  Sets assumed_ = std::make_shared<wire::ParameterSets>();
  Sets sets_ = assumed_;
  std::optional<std::uint32_t> sender_;  // the SSRC that began the stream
  bool cleared_ = true;

  // Of an H.264 sender that marks the end of each slice, so that a marker does not show a picture to be
  // whole.
  bool marks_slices_ = false;
  int usual_ends_ = 0;
  int frames_alike_ = 0;  // in a row, that had that many

  mutable wire::FrameVerdict verdict_;
  mutable std::vector<Bytes> payloads_;
  mutable wire::CodedFrame joined_;
};

}  // namespace fabric::edge
