// FFmpeg's decoders, encoders and scaler. Each throws std::runtime_error for what it cannot do.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
}

#include <functional>
#include <string>

#include "base/io/format.h"
#include "gateway/synchroniser.h"

namespace fabric::gateway {

int av_checked(int result, const char* what);

// For the types that FFmpeg frees through the address of a pointer.
template <class T>
std::shared_ptr<T> owned(T* thing, void (*release)(T**)) {
  if (thing == nullptr) throw std::bad_alloc();
  return {thing, [release](T* each) { release(&each); }};
}

using Coder = std::shared_ptr<AVCodecContext>;

inline Frame new_frame() { return owned(av_frame_alloc(), av_frame_free); }

// FF_THREAD_FRAME is faster than FF_THREAD_SLICE, but holds a picture back for each thread.
Coder open_decoder(AVCodecID codec, const AVCodecParameters* parameters = nullptr,
                   int threading = FF_THREAD_FRAME | FF_THREAD_SLICE);
void decode(AVCodecContext& decoder, const AVPacket& packet, const std::function<void(Frame)>& take);

// With a `group` of 1, every frame stands alone and keeps within its share of the rate.
Coder open_picture_encoder(const Format& format, bool hevc, std::int64_t bit_rate, int group,
                           AVPixelFormat pixels = AV_PIX_FMT_YUV420P);
Coder open_sound_encoder(int channels);
void encode(AVCodecContext& encoder, const AVFrame& frame, std::int64_t pts,
            const std::function<void(AVPacket&)>& take, Bytes captions = {}, bool as_key = false);

// How a level's pictures are held before they are packed or encoded.
AVPixelFormat pixels_of(const Format& format);

// Makes progressive BT.709 pictures of one size, with bars if their shape differs. Timestamps are in samples.
class Scaler {
 public:
  Scaler(const Format& format, AVPixelFormat pixels) : format_(format), pixels_(pixels) {}
  void convert(AVFrame& picture, const std::function<void(Frame)>& take);

 private:
  Format format_;
  AVPixelFormat pixels_;
  std::string opened_for_;
  bool interlaced_ = false;
  std::shared_ptr<AVFilterGraph> graph_;
};

// Where a gateway's pictures and sound go. One thread may put pictures, and one the sound of each level.
class Sink {
 public:
  virtual ~Sink() = default;
  virtual void put_picture(FrameNumber number, const Frame& picture) = 0;
  virtual void put_sound(std::size_t level, SampleNumber first,
                         std::span<const float> sound) = 0;  // interleaved
  virtual void omit_sound(std::size_t /*level*/, std::int64_t /*samples*/) {}
  virtual void put_data(FrameNumber /*number*/) {}  // that frame's share of the data
};

// Channels keep their numbers, but mono goes to the first two.
std::vector<float> with_channels(std::span<const float> sound, std::size_t from, std::size_t to);

}  // namespace fabric::gateway
