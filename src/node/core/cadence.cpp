#include "node/core/cadence.h"

namespace fabric {
namespace {

constexpr std::int64_t kStaggerSteps = 16;
constexpr Nanos kDataSpread = 2ms;

}  // namespace

Packing::Packing(const Format& format)
    : format_(format),
      per_unit_(format.essence == Essence::video ? packets_per_frame(format) : 1),
      unit_bytes_(format.essence == Essence::audio   ? format.samples_per_packet * format.instant_bytes()
                  : format.essence == Essence::video ? format.max_frame_bytes()
                                                     : format.data_bytes),
      packet_bytes_(packet_bytes(unit_bytes_)),
      unit_rate_(format.essence == Essence::audio ? Rate{kSampleRate, format.samples_per_packet}
                                                  : format.rate) {}

FrameParts Packing::parts(FrameNumber frame, Rate rate) const {
  if (format_.essence != Essence::audio) return {{frame.value * per_unit_}, {(frame.value + 1) * per_unit_}};
  const std::int64_t per_packet = format_.samples_per_packet;
  const std::int64_t first = first_sample(frame, rate).value;
  const std::int64_t end = first_sample(frame + 1, rate).value;
  return {.first = {first / per_packet},
          .end = {(end + per_packet - 1) / per_packet},
          .skip = static_cast<std::uint32_t>(first % per_packet * format_.instant_bytes()),
          .bytes = static_cast<std::uint32_t>((end - first) * format_.instant_bytes()),
          .straddles = kSampleRate * rate.den % (rate.num * per_packet) != 0};
}

// Audio leaves when its last sample is in. Other flows are staggered inside their packet time.
Cadence::Cadence(const Packing& packing, const Plant& plant, FlowId flow)
    : packing_(&packing), delay_(plant.flows[flow].lag) {
  const Essence essence = packing.format().essence;
  const Nanos packet_time = frame_period(packing.packet_rate());
  const Nanos spread = essence == Essence::video ? packet_time : kDataSpread;
  const Nanos stagger = spread * (plant.flow_sources[flow] % kStaggerSteps) / kStaggerSteps;
  delay_ += essence == Essence::audio ? packet_time : stagger;
}

}  // namespace fabric
