// A picture is whole when its rows cover it. Sequence numbers play no part, so legs need not share them.
#include <array>

#include "base/wire/video.h"
#include "node/edge/buffers.h"
#include "node/edge/coverage.h"

namespace fabric::edge {
namespace {

class PictureBuffer final : public Buffer {
 public:
  PictureBuffer(const Format& format, Nanos span)
      : format_(format), pictures_(span / frame_period(format.rate) + 2) {
    for (Picture& picture : pictures_) picture.bytes.resize(format.max_frame_bytes());
  }

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    if (wire::row_headers_end(packet.payload) == 0) return Stored::malformed;
    const std::int64_t index = frame_index(format_, ticks);
    Picture& picture = pictures_[ring_slot(index, pictures_.size())];
    if (picture.index < index) picture = {.index = index, .bytes = std::move(picture.bytes)};
    if (picture.index != index) return Stored::repeated;

    // Two pictures of a sender that is too fast may be nearest to one frame, and must not be mixed.
    const bool second = wire::RowHeader(&packet.payload[wire::kSequenceBytes]).second_field;
    std::optional<std::int64_t>& stamped = picture.ticks[second ? 1 : 0];
    if (stamped.value_or(ticks) != ticks) return Stored::repeated;
    stamped = ticks;

    if (!wire::fits_picture(format_, packet.payload)) {
      picture.spoilt = true;  // the rows that do fit may be the top of a taller picture
      return Stored::malformed;
    }
    std::int64_t added = 0;
    wire::each_row_header(packet.payload, [&](const auto& row) { added += picture.held.add(run_of(row)); });
    if (added == 0) return Stored::repeated;
    wire::unpack_video(format_, packet.payload, picture.bytes);
    return Stored::yes;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const Picture& picture = pictures_[ring_slot(index, pictures_.size())];
    if (picture.index != index || picture.spoilt || picture.bytes.size() > out.size()) return 0;
    if (!picture.held.holds({0, std::ssize(picture.bytes)})) return 0;
    if (format_.interlaced && picture.ticks[1] < picture.ticks[0]) return 0;
    std::ranges::copy(picture.bytes, out.begin());
    return picture.bytes.size();
  }

  void clear() override {
    for (Picture& picture : pictures_) picture.index.reset();
  }

 private:
  struct Picture {
    std::optional<std::int64_t> index;
    std::vector<std::uint8_t> bytes;
    std::array<std::optional<std::int64_t>, 2> ticks;  // of each field
    Coverage held;
    bool spoilt = false;
  };

  // In the order of sending: one field after the other.
  Run run_of(const wire::RowHeader& header) const {
    const std::size_t row = header.row + (header.second_field ? format_.height / 2 : 0);
    const auto first =
        static_cast<std::int64_t>(row * format_.row_bytes() + header.pixel / 2 * format_.group_bytes());
    return {first, first + header.length};
  }

  Format format_;
  std::vector<Picture> pictures_;
};

}  // namespace

std::unique_ptr<Buffer> make_picture_buffer(const Format& format, Nanos span) {
  return std::make_unique<PictureBuffer>(format, span);
}

}  // namespace fabric::edge
