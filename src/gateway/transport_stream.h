// MPEG-TS over an SRT link, in each direction.
#pragma once

#include "gateway/codecs.h"
#include "gateway/counts.h"
#include "gateway/srt_link.h"

namespace fabric::gateway {

// Times are in samples, on the feed's clock.
struct FeedHandlers {
  std::function<void(double time, Frame picture)> picture;
  std::function<void(double time, TrackPlace place, std::span<const float> sound)> sound;
  std::function<void(Claims claims)> claims;  // once the tables are read, and whenever these change
};

// Fills the buffer with one message, and returns its size: 0 once the peer has gone.
using Receive = std::function<std::size_t(MutableBytes)>;

// Decodes to the levels' size and channels, until the peer goes.
void read_feed(const Receive& receive, const GatewayLevels& levels, const FeedHandlers& handlers,
               Counts& counts);

// It takes 4:2:0 pictures. Each connection gets a stream of its own, which begins with a key frame.
std::unique_ptr<Sink> make_feed_writer(SrtLink& link, const SrtSpec& spec, const GatewayLevels& levels,
                                       Counts& counts);

}  // namespace fabric::gateway
