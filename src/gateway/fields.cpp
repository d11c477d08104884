#include "gateway/fields.h"

extern "C" {
#include <libavutil/imgutils.h>
#include <libavutil/pixdesc.h>
}

namespace fabric::gateway {
namespace {

// From two fields, or else from alternate rows of two whole pictures. Both have one size and format.
Frame weave(const AVFrame& top, const AVFrame& bottom, bool are_fields) {
  const auto pixels = static_cast<AVPixelFormat>(top.format);
  Frame woven = new_frame();
  woven->format = pixels;
  woven->width = top.width;
  woven->height = are_fields ? 2 * top.height : top.height;
  av_checked(av_frame_get_buffer(woven.get(), 0), "cannot hold a picture");
  av_checked(av_frame_copy_props(woven.get(), &top), "cannot hold a picture");
  woven->interlaced_frame = woven->top_field_first = 1;
  for (int plane = 0; plane < av_pix_fmt_count_planes(pixels); ++plane) {
    const int shift = plane == 1 || plane == 2 ? av_pix_fmt_desc_get(pixels)->log2_chroma_h : 0;
    const int bytes = av_image_get_linesize(pixels, top.width, plane);
    for (std::ptrdiff_t row = 0; row < AV_CEIL_RSHIFT(woven->height, shift); ++row) {
      const AVFrame& from = row % 2 == 0 ? top : bottom;
      std::copy_n(from.data[plane] + (are_fields ? row / 2 : row) * from.linesize[plane], bytes,
                  woven->data[plane] + row * woven->linesize[plane]);
    }
  }
  return woven;
}

class Interlacer final : public Sink {
 public:
  explicit Interlacer(std::unique_ptr<Sink> sink) : sink_(std::move(sink)) {}

  // A second field that has lost its first stands for both.
  void put_picture(FrameNumber number, const Frame& picture) override {
    const Frame before = std::exchange(last_, picture);
    const bool follows = std::exchange(last_number_, number) + 1 == number;
    if (number.value % 2 != 0)
      sink_->put_picture(FrameNumber{number.value / 2},
                         weave(follows && before ? *before : *picture, *picture, false));
  }
  void put_sound(std::size_t level, SampleNumber first, std::span<const float> sound) override {
    sink_->put_sound(level, first, sound);
  }
  void omit_sound(std::size_t level, std::int64_t samples) override { sink_->omit_sound(level, samples); }
  void put_data(FrameNumber field) override {
    if (field.value % 2 == 0) sink_->put_data(FrameNumber{field.value / 2});
  }

 private:
  std::unique_ptr<Sink> sink_;
  Frame last_;
  FrameNumber last_number_;
};

}  // namespace

Format as_progressive(Format format) {
  if (std::exchange(format.interlaced, false)) format.rate.num *= 2;
  return format;
}

Format as_interlaced(Format format) {
  if (!std::exchange(format.interlaced, true)) format.rate.num /= 2;
  return format;
}

void FieldPairs::note(const AVPacket& packet) {
  if (!parser_) {
    parser_ = {av_parser_init(AV_CODEC_ID_HEVC), av_parser_close};
    if (!parser_) throw std::runtime_error("this libavcodec lacks the codec");
    parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
    parsed_ = owned(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_HEVC)), avcodec_free_context);
  }
  std::uint8_t* out = nullptr;
  int size = 0;
  av_parser_parse2(parser_.get(), parsed_.get(), &out, &size, packet.data, packet.size, packet.pts,
                   packet.dts, 0);
  constexpr std::size_t kMostInDecoder = 256;
  if (is_top_.size() == kMostInDecoder) is_top_.clear();
  if (parser_->picture_structure == AV_PICTURE_STRUCTURE_TOP_FIELD) is_top_[packet.pts] = true;
  if (parser_->picture_structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD) is_top_[packet.pts] = false;
}

// Any top field and the bottom one after it make a frame that deinterlaces well, whichever the sender paired.
Frame FieldPairs::take(const Frame& picture) {
  const auto field = is_top_.extract(picture->pts);
  const Frame top = std::exchange(first_, field && field.mapped() ? picture : nullptr);
  if (!field) return picture;
  const bool pairs = top && !field.mapped() && top->width == picture->width &&
                     top->height == picture->height && top->format == picture->format;
  return pairs ? weave(*top, *picture, true) : nullptr;
}

std::unique_ptr<Sink> make_interlacer(std::unique_ptr<Sink> sink) {
  return std::make_unique<Interlacer>(std::move(sink));
}

}  // namespace fabric::gateway
