// Reads MPEG-TS.
#pragma once

#include "gateway/codecs.h"
#include "gateway/counts.h"
#include "plant/gateways.h"

struct AVIOContext;

namespace fabric::gateway {

// Times are in samples, on the feed's clock.
struct FeedHandlers {
  std::function<void(double time, Frame picture)> picture;
  std::function<void(double time, TrackPlace place, std::span<const float> sound)> sound;
  std::function<void(Claims claims)> claims;  // once the tables are read, and whenever these change
  std::function<void(double time, PictureData data)> data = {};
};

// Fills the buffer with one message, and returns its size: 0 once the peer has gone.
using Receive = std::function<std::size_t(MutableBytes)>;

// Decodes to the levels' size and channels, until the peer goes.
void read_feed(const Receive& receive, const GatewayLevels& levels, const FeedHandlers& handlers,
               Counts& counts);

using Transfer = int (*)(void*, std::uint8_t*, int);
std::shared_ptr<AVIOContext> new_io(int bytes, void* owner, Transfer read, Transfer write);

}  // namespace fabric::gateway
