// Writes MPEG-TS to an SRT link.
#pragma once

#include "gateway/codecs.h"
#include "gateway/counts.h"
#include "gateway/srt_link.h"

namespace fabric::gateway {

AVPixelFormat pixels_of(const SrtSpec& spec);  // those that it takes

// The first peer gets a new stream, which begins with a key frame. Any that joins it waits for the next.
std::unique_ptr<Sink> make_feed_writer(SrtLink& link, const SrtSpec& spec, const GatewayLevels& levels,
                                       DataQueue& queue, Counts& counts);

}  // namespace fabric::gateway
