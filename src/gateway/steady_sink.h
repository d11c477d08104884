// Keeps a feed going out while its input has stopped, with black and silence. Many decoders drop a feed
// that pauses, and some need a hand to take it up again.
#pragma once

#include <atomic>
#include <mutex>

#include "gateway/codecs.h"

namespace fabric::gateway {

class SteadySink final : public Sink {
 public:
  // `channels` are those of each audio level. `now` gives the host's frame, which an input trails.
  SteadySink(std::unique_ptr<Sink> sink, const Format& picture, std::vector<std::size_t> channels,
             std::function<FrameNumber()> now, AVPixelFormat pixels = AV_PIX_FMT_YUV420P);

  void put_picture(FrameNumber number, const Frame& picture) override;
  void put_sound(std::size_t level, SampleNumber first, std::span<const float> sound) override;

  // Call once a frame, on a thread of its own.
  void fill();

  bool sends_black() const { return sends_black_; }

 private:
  struct Stream {
    std::mutex mutex;
    std::int64_t next = 0;              // the frame or sample after those that have gone out
    std::int64_t idle = 0;              // calls of fill() since any came in
    std::optional<std::int64_t> trail;  // by how many frames that was behind the host's
  };

  bool note_input(Stream& stream, FrameNumber frame);
  std::int64_t patience() const;  // in frames, as is the next
  std::int64_t most_filled() const;
  void fill_pictures(FrameNumber until);
  void fill_sound(std::size_t level, SampleNumber end);
  std::optional<FrameNumber> fill_until(Stream& stream) const;

  std::unique_ptr<Sink> sink_;
  Rate rate_;
  std::vector<std::size_t> channels_;
  std::function<FrameNumber()> now_;
  Frame black_;  // null in a feed of sound alone
  Stream pictures_;
  std::vector<Stream> sound_;
  std::atomic<std::int64_t> trail_;  // of any stream, for one that has never come
  std::atomic<bool> sends_black_ = false;
};

}  // namespace fabric::gateway
