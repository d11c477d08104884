#include "gateway/steady_sink.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <utility>

#include "gateway/times.h"

namespace fabric::gateway {
namespace {

Frame black_picture(const Format& format, AVPixelFormat pixels) {
  if (format.width == 0) return nullptr;
  Frame picture = new_frame();
  picture->width = static_cast<int>(format.width);
  picture->height = static_cast<int>(format.height);
  picture->format = pixels;
  av_checked(av_frame_get_buffer(picture.get(), 0), "cannot hold a picture");
  const std::ptrdiff_t rows[] = {picture->linesize[0], picture->linesize[1], picture->linesize[2], 0};
  av_checked(
      av_image_fill_black(picture->data, rows, pixels, AVCOL_RANGE_MPEG, picture->width, picture->height),
      "cannot make black");
  return picture;
}

}  // namespace

SteadySink::SteadySink(std::unique_ptr<Sink> sink, const Format& picture, std::vector<std::size_t> channels,
                       std::function<FrameNumber()> now, AVPixelFormat pixels)
    : sink_(std::move(sink)),
      rate_(picture.rate),
      channels_(std::move(channels)),
      now_(std::move(now)),
      black_(black_picture(picture, pixels)),
      sound_(channels_.size()),
      trail_(kLongestHold / frame_period(rate_)) {}

// Returns whether it ends a filling. That has stayed behind, and must now catch up.
bool SteadySink::note_input(Stream& stream, FrameNumber frame) {
  stream.trail = trail_ = now_() - frame;
  return std::exchange(stream.idle, 0) > patience();
}

std::int64_t SteadySink::patience() const { return kFillAfter / frame_period(rate_) + 1; }

// At once, or it would never catch up.
std::int64_t SteadySink::most_filled() const { return kLongestHold / frame_period(rate_) + 1; }

void SteadySink::fill_pictures(FrameNumber until) {
  if (pictures_.next < until.value - most_filled()) pictures_.next = until.value;
  while (pictures_.next < until.value) sink_->put_picture(FrameNumber{pictures_.next++}, black_);
}

void SteadySink::fill_sound(std::size_t level, SampleNumber end) {
  Stream& stream = sound_[level];
  if (stream.next < first_sample(frame_of(end, rate_) - most_filled(), rate_).value) stream.next = end.value;
  if (stream.next >= end.value) return;
  const SampleNumber first{std::exchange(stream.next, end.value)};
  sink_->put_sound(level, first, std::vector<float>((end - first) * channels_[level]));
}

// What comes for a time that has been filled is too late, unless the plant's time has gone back.
void SteadySink::put_picture(FrameNumber number, const Frame& picture) {
  const std::lock_guard lock(pictures_.mutex);
  if (note_input(pictures_, number)) fill_pictures(number);
  sends_black_ = false;
  if (number.value < pictures_.next && pictures_.next - number.value < kFarJump / frame_period(rate_)) return;
  pictures_.next = number.value + 1;
  sink_->put_picture(number, picture);
}

void SteadySink::put_sound(std::size_t level, SampleNumber first, std::span<const float> sound) {
  Stream& stream = sound_[level];
  const std::lock_guard lock(stream.mutex);
  if (note_input(stream, frame_of(first, rate_))) fill_sound(level, first);
  const auto samples = static_cast<std::int64_t>(sound.size() / channels_[level]);
  std::int64_t filled = std::max<std::int64_t>(stream.next - first.value, 0);
  if (filled > kFarJump / 1s * kSampleRate) filled = 0;
  if (filled >= samples) return;
  stream.next = first.value + samples;
  sink_->put_sound(level, first + filled, sound.subspan(filled * channels_[level]));
}

// Silence is counted in calls and not in time, since after a stall of this process the input is only waiting
// to be read. The filling stays that far behind, so an input that comes back on time loses nothing.
std::optional<FrameNumber> SteadySink::fill_until(Stream& stream) const {
  if (++stream.idle <= patience()) return std::nullopt;
  return now_() - (stream.trail.value_or(trail_) + patience() - 1);
}

void SteadySink::fill() {
  for (std::size_t level = 0; level < sound_.size(); ++level) {
    const std::lock_guard lock(sound_[level].mutex);
    if (const auto until = fill_until(sound_[level])) fill_sound(level, first_sample(*until, rate_));
  }
  // Pictures that are still being coded have not stopped, and must not hold up the sound.
  const std::unique_lock lock(pictures_.mutex, std::try_to_lock);
  const auto until = lock && black_ ? fill_until(pictures_) : std::nullopt;
  if (!until) return;
  sends_black_ = true;
  fill_pictures(*until);
}

}  // namespace fabric::gateway
