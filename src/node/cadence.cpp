#include "node/cadence.h"

namespace fabric {
namespace {

constexpr std::int64_t kStaggerSteps = 16;
constexpr Nanos kDataSpread = 2ms;

}  // namespace

Cadence::Cadence(const Plant& plant, FlowId flow)
    : format_(&plant.flows[flow].format),
      per_unit_(format_->essence == Essence::video ? packets_per_frame(*format_) : 1),
      unit_rate_(format_->essence == Essence::audio ? Rate{kSampleRate, format_->samples_per_packet}
                                                    : format_->rate),
      packet_rate_{unit_rate_.num * per_unit_, unit_rate_.den},
      delay_(plant.flows[flow].lag) {
  // Audio leaves when its last sample is in. Other flows are staggered inside their packet time.
  const Nanos packet_time = frame_period(packet_rate_);
  const Nanos spread = format_->essence == Essence::video ? packet_time : kDataSpread;
  delay_ += format_->essence == Essence::audio
                ? packet_time
                : spread * (plant.flows[flow].source % kStaggerSteps) / kStaggerSteps;
}

std::size_t Cadence::unit_bytes() const {
  if (format_->essence == Essence::audio) return format_->samples_per_packet * format_->instant_bytes();
  return format_->max_frame_bytes();
}

FrameParts Cadence::parts(FrameNumber frame, Rate rate) const {
  if (format_->essence != Essence::audio) return {{frame.value * per_unit_}, {(frame.value + 1) * per_unit_}};
  const std::int64_t per_packet = format_->samples_per_packet;
  const std::int64_t first = first_sample(frame, rate).value;
  const std::int64_t end = first_sample(frame + 1, rate).value;
  return {.first = {first / per_packet},
          .end = {(end + per_packet - 1) / per_packet},
          .skip = static_cast<std::uint32_t>(first % per_packet * format_->instant_bytes()),
          .bytes = static_cast<std::uint32_t>((end - first) * format_->instant_bytes())};
}

}  // namespace fabric
