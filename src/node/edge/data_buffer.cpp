// RFC 8331 marks only the end of a frame or field, so whether a frame is whole is told from the sequence
// numbers of the frames around it. Where they leave a doubt, it is not played.
#include <array>
#include <map>

#include "base/wire/anc.h"
#include "node/edge/buffers.h"

namespace fabric::edge {
namespace {

using wire::AncField;

class DataBuffer final : public Buffer {
 public:
  DataBuffer(const Format& format, Nanos span)
      : format_(format), frames_kept_(span / frame_period(format.rate) + 2) {}

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    const std::optional<wire::AncPayload> anc = wire::parse_anc(packet.payload);
    if (!anc) return Stored::malformed;
    const wire::RtpHeader& header = packet.header;
    const std::int64_t index = frame_index(format_, ticks);
    // The last that is too old stays, since it tells where the next began.
    if (const auto kept = frames_.upper_bound(index - frames_kept_); kept != frames_.begin())
      frames_.erase(frames_.begin(), std::prev(kept));
    if (!frames_.empty() && index <= frames_.rbegin()->first - frames_kept_) return Stored::repeated;
    Frame& frame = frames_[index];
    const auto place = std::ranges::find_if(
        frame.parts, [&](const Part& part) { return wrapped_lead(part.sequence, header.sequence) >= 0; });
    if (place != frame.parts.end() && place->sequence == header.sequence) return Stored::repeated;
    if (wire::kAncHeaderBytes + frame.bytes.size() + anc->packets.size() > format_.data_bytes ||
        frame.count + anc->count > 255 || frame.parts.size() > 255) {
      frame.overfull = true;
      if (frame.parts.size() <= 255) frame.parts.insert(place, {header.sequence, header.marker, anc->field});
      return Stored::malformed;
    }
    std::ptrdiff_t at = 0;
    for (auto part = frame.parts.begin(); part != place; ++part) at += part->size;
    frame.bytes.insert(frame.bytes.begin() + at, anc->packets.begin(), anc->packets.end());
    frame.parts.insert(place, {header.sequence, header.marker, anc->field, std::ssize(anc->packets)});
    frame.count += anc->count;
    frame.in_first_field += anc->field == AncField::first ? anc->count : 0;
    two_fields_ |= anc->field == AncField::second;
    return Stored::yes;
  }

  // A frame's packets are joined into one payload.
  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const auto found = frames_.find(index);
    if (!is_whole(found)) return 0;
    const Frame& frame = found->second;
    const std::size_t size = wire::kAncHeaderBytes + frame.bytes.size();
    if (size > out.size()) return 0;
    wire::write_anc_header(out.data(), frame.count, frame.bytes.size());
    if (std::ranges::count(frame.parts, AncField::unstated, &Part::field) == 0)
      wire::record_anc_fields(out.data(), frame.in_first_field);
    std::ranges::copy(frame.bytes, out.begin() + wire::kAncHeaderBytes);
    return size;
  }

  void drop_from(std::int64_t ticks) override {
    frames_.erase(frames_.lower_bound(frame_index(format_, ticks)), frames_.end());
  }

  void clear() override {
    frames_.clear();
    two_fields_ = false;
  }

 private:
  struct Part {
    std::uint16_t sequence = 0;
    bool marker = false;
    AncField field = AncField::unstated;
    std::ptrdiff_t size = 0;
  };
  struct Frame {
    std::vector<Part> parts;  // in the order of their sequence numbers, and never empty
    std::vector<std::uint8_t> bytes;
    int count = 0;
    int in_first_field = 0;
    bool overfull = false;

    std::ptrdiff_t ends() const { return std::ranges::count(parts, true, &Part::marker); }
  };
  using Frames = std::map<std::int64_t, Frame>;

  static int gap(const Part& before, const Part& after) {
    return wrapped_lead(after.sequence, before.sequence) - 1;
  }

  bool is_whole(Frames::const_iterator found) const {
    if (found == frames_.end()) return false;
    const Frame& frame = found->second;
    return !frame.overfull && frame.parts.back().marker &&
           gap(frame.parts.front(), frame.parts.back()) + 2 == std::ssize(frame.parts) &&
           !may_lack_start(found) && !may_lack_second_field(found) && !may_hold_next(found);
  }

  // A sender may have nothing for a frame or a field, so only a marker is sure to be owed before it. One
  // that is owed and not missing is in this frame, by an odd timestamp.
  bool may_lack_start(Frames::const_iterator frame) const {
    const Part& first = frame->second.parts.front();
    if (frame == frames_.begin()) return first.field == AncField::second || is_short(frame->second);
    const Frame& before = std::prev(frame)->second;
    const int missing = gap(before.parts.back(), first);
    if (before.parts.back().marker) return missing != 0;
    return missing != 1 || before.ends() > 0 || first.field == AncField::second;
  }

  // Nothing says where the first that is heard began, but that others have more packets.
  bool is_short(const Frame& frame) const {
    return std::ranges::any_of(frames_, [&](const auto& other) {
      return !other.second.overfull && other.second.parts.size() > frame.parts.size();
    });
  }

  // A first field ends with a marker too, and some senders have nothing for the second.
  bool may_lack_second_field(Frames::const_iterator frame) const {
    const Part& last = frame->second.parts.back();
    const auto after = std::next(frame);
    if (last.field == AncField::unstated && frame != frames_.begin() &&
        frame->second.ends() < std::prev(frame)->second.ends())
      return after == frames_.end() || gap(last, after->second.parts.front()) != 0;
    if (last.field != AncField::first) return false;
    return after == frames_.end() ? two_fields_ : gap(last, after->second.parts.front()) != 0;
  }

  // It has two ends where the frame before had one, and the frame after has nothing.
  bool may_hold_next(Frames::const_iterator frame) const {
    const auto after = std::next(frame);
    return frame != frames_.begin() && after != frames_.end() && after->first > frame->first + 1 &&
           frame->second.ends() > std::prev(frame)->second.ends() && !two_fields_;
  }

  Format format_;
  std::int64_t frames_kept_;
  Frames frames_;
  bool two_fields_ = false;
};

}  // namespace

std::unique_ptr<Buffer> make_data_buffer(const Format& format, Nanos span) {
  return std::make_unique<DataBuffer>(format, span);
}

}  // namespace fabric::edge
