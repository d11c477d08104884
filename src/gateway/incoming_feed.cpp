#include "gateway/incoming_feed.h"

#include <thread>

#include "gateway/transport_stream.h"
#include "host/runtime/true_clock.h"

namespace fabric::gateway {

PlantTime host_time() { return PlantTime{runtime::true_now().time_since_epoch()}; }

// Half of the buffer may be used before it is filled again, and a frame's sound is read at its start.
IncomingFeed::IncomingFeed(const SrtSpec& spec, const GatewayLevels& source, Counts& counts)
    : source_(source),
      counts_(counts),
      link_(spec, true),
      synchroniser_(source.channels(), samples_in(spec.buffer + 2 * frame_period(source.video.format.rate)),
                    source.has_video()) {
  std::thread(&SrtLink::stay_connected, &link_).detach();
  std::thread(&IncomingFeed::receive, this).detach();
}

Synchroniser::Played IncomingFeed::play(SampleNumber first, std::int64_t samples) {
  const std::lock_guard lock(mutex_);
  return synchroniser_.play(static_cast<double>(first.value), samples);
}

void IncomingFeed::receive() {
  const auto adder = [this](auto add) {
    return [this, add](double time, auto... content) {
      const std::lock_guard lock(mutex_);
      if (!std::invoke(add, synchroniser_, sample_at(host_time()).value, time, std::move(content)...))
        ++counts_.malformed;
    };
  };
  const auto expect = [this](Claims claims) {
    const std::lock_guard lock(mutex_);
    synchroniser_.expect(std::move(claims));
  };
  const auto add_data = [this](double time, PictureData data) {
    const std::lock_guard lock(mutex_);
    synchroniser_.add_data(time, std::move(data));
  };
  while (true) {
    link_.await_peer();
    read_feed(std::bind_front(&SrtLink::receive, &link_), source_,
              {adder(&Synchroniser::add_picture), adder(&Synchroniser::add_sound), expect, add_data},
              counts_);
  }
}

}  // namespace fabric::gateway
