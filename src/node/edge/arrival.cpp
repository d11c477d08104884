#include "node/edge/arrival.h"

#include "base/wire/anc.h"
#include "base/wire/codec.h"
#include "base/wire/video.h"

namespace fabric::edge {

bool is_second_field(const Format& format, Bytes payload) {
  if (format.essence == Essence::data)
    return wire::parse_anc(payload).value_or(wire::AncPayload{}).field == wire::AncField::second;
  if (format.compressed())
    return format.interlaced &&
           wire::operations_of(format).read_payload(payload).value_or(wire::PayloadFacts{}).second_field;
  return format.interlaced && wire::row_headers_end(payload) != 0 &&
         wire::RowHeader(&payload[wire::kSequenceBytes]).second_field;
}

LockCheck check_lock(const Flow& flow, const Arrival& arrival) {
  if (!flow.locked_within) return {};
  const std::int64_t stamped = on_plant_time(flow, arrival.packet.header.timestamp, arrival.time);
  const Nanos age = arrival.time.time_since_epoch() - time_of(flow, stamped);
  // A sender of whole frames has the second field as soon as the first.
  const Nanos earliness = -age - *flow.locked_within - (arrival.second_field ? frame_time(flow) / 2 : 0ns);
  // Senders round their timestamps by up to a tick, which is half a sample.
  const bool is_off_grid =
      flow.format.essence != Essence::audio && !arrival.second_field && std::abs(off_grid(flow, stamped)) > 1;
  return {age, earliness > kImpossiblyEarly || age > flow.input_buffer + kFarJump,
          earliness > kDoubtfullyEarly || is_off_grid};
}

}  // namespace fabric::edge
