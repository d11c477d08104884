// A picture is whole when its rows cover it. Sequence numbers play no part.
#include <array>

#include "base/wire/video.h"
#include "node/edge/buffers.h"
#include "node/edge/coverage.h"
#include "plant/timing.h"

namespace fabric::edge {
namespace {

class PictureBuffer final : public Buffer {
 public:
  PictureBuffer(const Format& format, Nanos span)
      : format_(format), pictures_(span / frame_period(format.rate) + 2) {
    for (Picture& picture : pictures_) picture.bytes = spare();
  }

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    if (wire::row_headers_end(packet.payload) == 0) return Stored::malformed;
    const std::int64_t index = frame_index(format_, ticks);
    Picture& picture = pictures_[ring_slot(index, pictures_.size())];
    if (picture.index < index) begin(picture, index);
    if (picture.index != index) return Stored::repeated;

    // Two pictures of a sender that is too fast may be nearest to one frame, and must not be mixed.
    const bool second = wire::RowHeader(&packet.payload[wire::kSequenceBytes]).second_field;
    std::optional<std::int64_t>& stamped = picture.ticks[second ? 1 : 0];
    if (std::abs(stamped.value_or(ticks) - ticks) > kMostCrept) return Stored::repeated;
    stamped = ticks;

    if (!wire::fits_picture(format_, packet.payload)) {
      picture.spoilt = true;  // the rows that do fit may be the top of a taller picture
      return Stored::malformed;
    }
    std::int64_t added = 0;
    wire::each_row_header(packet.payload, [&](const auto& row) { added += picture.held.add(run_of(row)); });
    if (added == 0) return Stored::repeated;
    const MutableBytes bytes = MutableBytes(*picture.bytes).first(format_.max_frame_bytes());
    wire::unpack_video(format_, packet.payload, bytes);
    prefetch_next(bytes, packet.payload);
    return Stored::yes;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const std::shared_ptr<const std::uint8_t> picture = lend(index);
    if (!picture || format_.max_frame_bytes() > out.size()) return 0;
    std::copy_n(picture.get(), format_.max_frame_bytes(), out.begin());
    return format_.max_frame_bytes();
  }

  // A picture that is whole is never written again.
  std::shared_ptr<const std::uint8_t> lend(std::int64_t index) const override {
    const Picture& picture = pictures_[ring_slot(index, pictures_.size())];
    if (picture.index != index || picture.spoilt) return nullptr;
    if (!picture.held.holds({0, static_cast<std::int64_t>(format_.max_frame_bytes())})) return nullptr;
    if (format_.interlaced && !are_of_one_frame(picture)) return nullptr;
    return {picture.bytes, picture.bytes->data()};
  }

  void drop_from(std::int64_t ticks) override {
    for (Picture& picture : pictures_) {
      if (picture.index >= frame_index(format_, ticks)) picture.index.reset();
    }
  }

  void clear() override {
    for (Picture& picture : pictures_) picture.index.reset();
  }

 private:
  using Memory = std::shared_ptr<Table<std::uint8_t>>;

  struct Picture {
    std::optional<std::int64_t> index;
    Memory bytes;
    std::array<std::optional<std::int64_t>, 2> ticks;  // of each field
    Coverage held;
    bool spoilt = false;
  };

  // Senders stamp a second field half a frame after its first, or alike, and some round to a millisecond.
  bool are_of_one_frame(const Picture& picture) const {
    constexpr std::int64_t kRounding = kVideoClockRate / 1000 + 1;
    const std::int64_t apart = picture.ticks[1].value_or(0) - picture.ticks[0].value_or(0);
    return apart >= -kMostCrept && apart <= frame_ticks(FrameNumber{1}, format_.rate).value / 2 + kRounding;
  }

  // Memory that is still lent is put by until it comes back.
  void begin(Picture& picture, std::int64_t index) {
    if (picture.bytes.use_count() > 1) {
      Memory other = spare();
      lent_.push_back(std::exchange(picture.bytes, std::move(other)));
    }
    picture = {.index = index, .bytes = std::move(picture.bytes)};
  }

  Memory spare() {
    const auto back = std::ranges::find(lent_, 1, &Memory::use_count);
    if (back == lent_.end())
      return std::make_shared<Table<std::uint8_t>>(format_.max_frame_bytes() + packets_per_frame(format_));
    Memory memory = std::move(*back);
    lent_.erase(back);
    return memory;
  }

  // A packet a little further on will need memory that is not in the cache.
  void prefetch_next(Bytes picture, Bytes payload) const {
    constexpr std::size_t kLead = 4;
    const wire::RowHeader header(&payload[wire::kSequenceBytes]);
    const std::size_t at = run_of(header).first + kLead * payload.size();
    if (!format_.interlaced && at + payload.size() < picture.size())
      prefetch<true>(&picture[at], payload.size());
  }

  // In the order of sending: one field after the other.
  Extent run_of(const wire::RowHeader& header) const {
    const std::size_t row = header.row + (header.second_field ? format_.height / 2 : 0);
    const auto first =
        static_cast<std::int64_t>(row * format_.row_bytes() + header.pixel / 2 * format_.group_bytes());
    return {first, first + header.length};
  }

  Format format_;
  std::vector<Picture> pictures_;
  std::vector<Memory> lent_;
};

}  // namespace

std::unique_ptr<Buffer> make_picture_buffer(const Format& format, Nanos span) {
  return std::make_unique<PictureBuffer>(format, span);
}

}  // namespace fabric::edge
