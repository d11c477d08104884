#include "node/edge/flow_output.h"

#include <algorithm>
#include <array>
#include <utility>

#include "plant/timing.h"

namespace fabric::edge {

// Capture takes a picture at the first tick after its first packet on the trunk is due.
Nanos sender_delay(const Plant& plant, const Flow& flow) {
  const Format& format = flow.format;
  if (format.essence == Essence::video)
    return flow.lag + frame_period(format.rate) / packets_per_frame(format) + plant.tick;
  return flow.lag + (format.essence == Essence::audio ? format.packet_time() : 0ns);
}

FlowOutput::FlowOutput(const Plant& plant, FlowId flow, Outbox& outbox, Counts& counts,
                       std::unique_ptr<Paced> paced)
    : format_(plant.flows[flow].format),
      second_line_(
          second_line_of(plant.source_of(flow).flows, [&](FlowId id) { return plant.flows[id].format; })),
      ssrc_(sender_ssrc(plant, flow)),
      outbox_(paced ? paced->outbox() : outbox),
      counts_(paced ? paced->counts() : counts),
      paced_(std::move(paced)) {
  take_edition(plant, flow);
  if (!paced_) return;
  paced_->start(
      [this](PlantTime now) {
        send(now);
        return next_due();
      },
      [this](PlantTime time) { packets_->pacer()->left_by(time); });
}

void FlowOutput::set(Schedule<Legs> schedule) {
  const auto held = hold();
  schedule_ = std::move(schedule);
}

void FlowOutput::set_segmented(bool segmented) {
  const auto held = hold();
  segmented_ = segmented;
  if (packets_) packets_->set_segmented(segmented);
}

void FlowOutput::take_edition(const Plant& plant, FlowId flow) {
  if (!plant.flows[flow].spare) set_segmented(plant.flows[flow].colour.segmented);
  const auto held = hold();
  const Nanos delay = sender_delay(plant, plant.flows[flow]);
  if (format_.essence != Essence::video || (packets_ && packets_->delay() == delay)) return;
  packets_.emplace(format_, delay, RtpNumbering{usual_payload_type(Essence::video), ssrc_, true});
  packets_->set_segmented(segmented_);
  if (paced_) packets_->pacer()->watch_departures();
}

const FlowOutput::Legs* FlowOutput::legs_at(PlantTime captured) const {
  const Legs* legs = value_at(schedule_, captured);
  return legs != nullptr && !legs->empty() ? legs : nullptr;
}

void FlowOutput::take(PlantTime captured, wire::RtpHeader header, Bytes payload) {
  const Legs* legs = legs_at(captured);
  if (legs == nullptr) return;
  header.ssrc = ssrc_;
  header.payload_type = legs->front().payload_type;
  if (format_.essence != Essence::data || second_line_ == 0) return send_plain(*legs, header, payload);
  for (const bool second : {false, true}) {
    const auto number =
        static_cast<std::uint32_t>(2 * frame_at(captured, format_.rate).value + (second ? 1 : 0));
    header.sequence = static_cast<std::uint16_t>(number);
    std::array<std::uint8_t, wire::kMaxRtpBytes> field;
    const std::size_t size =
        pack_data_field(payload, second_line_, second, format_.rate, header, field.data());
    wire::put16(field.data(), number >> 16);
    send_plain(*legs, header, {field.data(), size});
  }
}

void FlowOutput::send_plain(const Legs& legs, const wire::RtpHeader& header, Bytes payload) {
  std::array<std::uint8_t, wire::kMaxRtpBytes> plain;
  const std::size_t header_bytes = wire::write_rtp_header(plain.data(), header);
  std::ranges::copy(payload, &plain[header_bytes]);
  if (format_.essence == Essence::data) wire::erase_anc_fields(&plain[header_bytes]);
  for (const EdgeAddress& leg : legs) outbox_.send_alone(leg, {plain.data(), header_bytes + payload.size()});
  counts_.sent += legs.size();
}

void FlowOutput::take_picture(FrameNumber frame, Bytes picture) {
  if (!packets_ || legs_at(frame_start(frame, format_.rate)) == nullptr) return;
  auto held = hold();
  auto free = std::ranges::find(pictures_, 1, &std::shared_ptr<Picture>::use_count);
  if (free == pictures_.end()) free = pictures_.insert(free, std::make_shared<Picture>());
  held = {};  // the copy takes as long as a hundred packets
  (*free)->assign(picture.begin(), picture.end());
  held = hold();
  if (packets_->full()) send_frame(std::nullopt);  // only while the node catches up after a stall
  packets_->add(frame, {**free, *free});
}

// What may leave of the oldest frame, or with no time, all of it. Each leg's packets go together, so that
// they share a call.
void FlowOutput::send_frame(std::optional<PlantTime> now) {
  if (!packets_) return;
  const FrameNumber frame = packets_->oldest();
  sizes_.clear();
  for (std::size_t used = 0; packets_->due() != PlantTime::max() && packets_->oldest() == frame;) {
    if (now && (packets_->due() > *now || !packets_->may_leave(*now, counts_))) break;
    turn_.resize(std::max(turn_.size(), used + wire::kMaxRtpBytes));
    used += sizes_.emplace_back(packets_->pack(&turn_[used]));
  }
  const Legs* legs = legs_at(frame_start(frame, format_.rate));
  if (legs == nullptr) return;
  for (const EdgeAddress& leg : *legs) {
    outbox_.make_room();
    const std::uint8_t* packet = turn_.data();
    for (const std::size_t size : sizes_) {
      std::copy_n(std::exchange(packet, packet + size), size, outbox_.next());
      outbox_.add(leg, size);
    }
  }
  counts_.sent += legs->size() * sizes_.size();
  outbox_.send();  // the schedule, which has the addresses, may change
}

void FlowOutput::send(PlantTime now) {
  while (next_due() <= now) send_frame(now);
}

PlantTime FlowOutput::next_due() const {
  if (!packets_ || packets_->due() == PlantTime::max()) return PlantTime::max();
  const std::int64_t turn = packets_->longest_turn(1ms);
  return std::max(packets_->due() + (turn - 1) * packets_->spacing(), packets_->ready(turn));
}

}  // namespace fabric::edge
