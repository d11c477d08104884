#include "gateway/codecs.h"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavutil/opt.h>
#include <libavutil/pixdesc.h>
}

#include <fmt/format.h>

namespace fabric::gateway {
namespace {

constexpr int kCodecThreads = 4;  // each adds a frame of delay to a decoder
constexpr int kMostPixels = 4096 * 2304;

Coder new_coder(const AVCodec* codec) {
  if (codec == nullptr) throw std::runtime_error("this libavcodec lacks the codec");
  Coder coder = owned(avcodec_alloc_context3(codec), avcodec_free_context);
  coder->thread_count = kCodecThreads;
  return coder;
}

Coder opened(Coder coder) {
  av_checked(avcodec_open2(coder.get(), nullptr, nullptr), "cannot open the codec");
  return coder;
}

}  // namespace

int av_checked(int result, const char* what) {
  if (result >= 0) return result;
  char text[AV_ERROR_MAX_STRING_SIZE];
  throw std::runtime_error(fmt::format("{}: {}", what, av_make_error_string(text, sizeof text, result)));
}

Coder open_decoder(AVCodecID codec, const AVCodecParameters* parameters, int threading) {
  Coder decoder = new_coder(avcodec_find_decoder(codec));
  if (parameters != nullptr)
    av_checked(avcodec_parameters_to_context(decoder.get(), parameters), "bad stream");
  decoder->thread_type = threading;
  decoder->max_pixels = kMostPixels;
  return opened(decoder);
}

void decode(AVCodecContext& decoder, const AVPacket& packet, const std::function<void(Frame)>& take) {
  const int sent = avcodec_send_packet(&decoder, &packet);
  int received = 0;
  for (Frame frame; (received = avcodec_receive_frame(&decoder, (frame = new_frame()).get())) >= 0;)
    take(frame);
  av_checked(received == AVERROR(EAGAIN) ? sent : received, "cannot decode");
}

Coder open_picture_encoder(const Format& format, bool hevc, std::int64_t bit_rate, int group,
                           AVPixelFormat pixels) {
  Coder encoder = new_coder(avcodec_find_encoder_by_name(hevc ? "libx265" : "libx264"));
  encoder->width = static_cast<int>(format.width);
  encoder->height = static_cast<int>(format.height);
  encoder->pix_fmt = pixels;
  if (format.interlaced) {
    encoder->flags |= AV_CODEC_FLAG_INTERLACED_DCT | AV_CODEC_FLAG_INTERLACED_ME;
    encoder->field_order = AV_FIELD_TT;
  }
  encoder->colorspace = AVCOL_SPC_BT709;
  encoder->framerate = {static_cast<int>(format.rate.num), static_cast<int>(format.rate.den)};
  encoder->time_base = av_inv_q(encoder->framerate);
  encoder->gop_size = group;
  encoder->thread_type = FF_THREAD_SLICE;
  encoder->bit_rate = encoder->rc_max_rate = bit_rate;
  encoder->rc_buffer_size =
      static_cast<int>(scale_ceil(bit_rate, std::min(group, 4) * format.rate.den, format.rate.num));
  av_opt_set(encoder->priv_data, "preset", hevc || group == 1 ? "ultrafast" : "veryfast", 0);
  av_opt_set(encoder->priv_data, "tune", "zerolatency", 0);
  av_opt_set(encoder->priv_data, "forced-idr", "1", 0);
  if (hevc) av_opt_set(encoder->priv_data, "x265-params", "log-level=none:pools=4", 0);
  return opened(encoder);
}

Coder open_sound_encoder(int channels) {
  Coder encoder = new_coder(avcodec_find_encoder(AV_CODEC_ID_AAC));
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = kSampleRate;
  encoder->time_base = {1, kSampleRate};
  encoder->bit_rate = std::int64_t{96'000} * channels;
  av_channel_layout_default(&encoder->ch_layout, channels);
  return opened(encoder);
}

void encode(AVCodecContext& encoder, const AVFrame& frame, std::int64_t pts,
            const std::function<void(AVPacket&)>& take, Bytes captions, bool as_key) {
  const Frame stamped = owned(av_frame_clone(&frame), av_frame_free);
  stamped->pts = pts;
  stamped->pict_type = as_key ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  av_frame_remove_side_data(stamped.get(), AV_FRAME_DATA_A53_CC);  // which a repeated picture would repeat
  if (!captions.empty()) {
    const AVFrameSideData* added =
        av_frame_new_side_data(stamped.get(), AV_FRAME_DATA_A53_CC, captions.size());
    if (added != nullptr) std::ranges::copy(captions, added->data);
  }
  av_checked(avcodec_send_frame(&encoder, stamped.get()), "cannot encode");
  const auto packet = owned(av_packet_alloc(), av_packet_free);
  while (avcodec_receive_packet(&encoder, packet.get()) >= 0) take(*packet);
}

AVPixelFormat pixels_of(const Format& format) {
  if (format.compressed()) return AV_PIX_FMT_YUV420P;
  return format.depth == 8 ? AV_PIX_FMT_UYVY422 : AV_PIX_FMT_YUV422P10;
}

void Scaler::convert(AVFrame& picture, const std::function<void(Frame)>& take) {
  interlaced_ |= picture.interlaced_frame != 0;
  // A picture that names no matrix is taken for BT.709 already.
  const std::string graph =
      fmt::format("buffer@in=video_size={}x{}:pix_fmt={}:time_base=1/48000:pixel_aspect={}/{},{}",
                  picture.width, picture.height, picture.format, picture.sample_aspect_ratio.num,
                  std::max(1, picture.sample_aspect_ratio.den),
                  interlaced_ ? "bwdif=deint=interlaced," : "") +
      fmt::format(
          "scale=w='min({0},2*round({1}*dar/2))':h='min({1},2*round({0}/dar/2))':out_range=tv:"
          "in_color_matrix={2}:out_color_matrix=bt709,pad={0}:{1}:-1:-1,format={3},settb=1/"
          "48000,buffersink@out",
          format_.width, format_.height, picture.colorspace == AVCOL_SPC_UNSPECIFIED ? "bt709" : "auto",
          av_get_pix_fmt_name(pixels_));
  if (graph != opened_for_) {
    opened_for_.clear();
    graph_ = owned(avfilter_graph_alloc(), avfilter_graph_free);
    graph_->nb_threads = kCodecThreads;
    av_checked(avfilter_graph_parse_ptr(graph_.get(), graph.c_str(), nullptr, nullptr, nullptr),
               "cannot scale");
    av_checked(avfilter_graph_config(graph_.get(), nullptr), "cannot scale");
    opened_for_ = graph;
  }
  av_checked(av_buffersrc_write_frame(avfilter_graph_get_filter(graph_.get(), "buffer@in"), &picture),
             "cannot scale");
  AVFilterContext* out = avfilter_graph_get_filter(graph_.get(), "buffersink@out");
  for (Frame frame; av_buffersink_get_frame(out, (frame = new_frame()).get()) >= 0;) take(frame);
}

std::vector<float> with_channels(std::span<const float> sound, std::size_t from, std::size_t to) {
  std::vector<float> out(sound.size() / from * to);
  for (std::size_t i = 0; i < sound.size() / from; ++i) {
    std::copy_n(&sound[i * from], std::min(from, to), &out[i * to]);
    if (from == 1 && to > 1) out[i * to + 1] = sound[i];
  }
  return out;
}

}  // namespace fabric::gateway
