// The input is what an SRT peer sends: a transport stream, in messages of seven packets.
#include <algorithm>
#include <cstdlib>

#include "gateway/transport_stream.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  av_log_set_level(AV_LOG_QUIET);
  const GatewayLevels levels{{.format = {.width = 16, .height = 8}},
                             {{.format = {.channels = 4}}, {.format = {.channels = 1}}}};
  Bytes rest(data, size);
  const auto receive = [&](MutableBytes out) {
    const std::size_t bytes = std::min<std::size_t>(rest.size(), 1316);
    std::copy_n(rest.begin(), bytes, out.begin());
    rest = rest.subspan(bytes);
    return bytes;
  };
  const auto picture = [](double, const gateway::Frame& frame) {
    if (frame->width != 16 || frame->height != 8) std::abort();
  };
  const auto sound = [&](double, gateway::TrackPlace place, std::span<const float> samples) {
    if (place.first + place.count > levels.channels().at(place.level) || samples.size() % place.count != 0)
      std::abort();
  };
  const auto claims = [&](const gateway::Claims& all) {
    for (const auto& [place, claim] : all) {
      if (place.first + place.count > levels.channels().at(place.level)) std::abort();
    }
  };
  gateway::Counts counts;
  gateway::read_feed(receive, levels, {picture, sound, claims, [](double, const gateway::PictureData&) {}},
                     counts);
  return 0;
}
