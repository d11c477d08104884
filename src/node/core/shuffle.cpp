#include "node/core/shuffle.h"

#include <cassert>

namespace fabric {
namespace {

// One channel of interleaved samples.
template <class Byte>
struct Track {
  Byte* sample;
  std::size_t stride;
  std::size_t depth;
};

void copy_track(Track<const std::uint8_t> in, Track<std::uint8_t> out, std::size_t samples) {
  for (; samples > 0; --samples, in.sample += in.stride, out.sample += out.stride) {
    out.sample[0] = in.sample[0];
    out.sample[1] = in.sample[1];
    if (out.depth == 3) out.sample[2] = in.depth == 3 ? in.sample[2] : 0;
  }
}

template <class Byte>
Track<Byte> track_of(std::span<Byte> frame, const Format& format, std::size_t channel) {
  return {frame.data() + channel * format.sample_bytes, format.instant_bytes(), format.sample_bytes};
}

}  // namespace

std::size_t pick_channels(Bytes in, const Format& from, ChannelRange channels, MutableBytes out,
                          const Format& to) {
  const std::size_t samples = in.size() / from.instant_bytes();
  assert(channels.highest() < from.channels && samples * to.instant_bytes() <= out.size());
  for (unsigned channel = 0; channel < to.channels; ++channel)
    copy_track(track_of(in, from, channels.at(channel)), track_of(out, to, channel), samples);
  return samples * to.instant_bytes();
}

void insert_channels(Bytes in, ChannelRange channels, MutableBytes out, const Format& to) {
  Format from = to;
  from.channels = channels.count();
  const std::size_t samples = in.size() / from.instant_bytes();
  assert(channels.highest() < to.channels && samples * to.instant_bytes() == out.size());
  for (unsigned channel = 0; channel < from.channels; ++channel)
    copy_track(track_of(in, from, channel), track_of(out, to, channels.at(channel)), samples);
}

}  // namespace fabric
