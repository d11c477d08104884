// Plain RTP across a hand-over: inputs keep their places on the timeline, and outputs their numbering.
#include "control/legacy.pb.h"
#include "node/edge/edges.h"

namespace fabric {
namespace edge {

// In frames or samples from the epoch.
std::int64_t ForeignStream::place_of(std::int64_t ticks) const {
  const PlantTime start = origin() + phase() + wait();
  if (!framed()) return sample_at(start).value + ticks;
  return frame_at(start, flow_.format.rate).value + frame_index(flow_.format, ticks - phase_ticks_);
}

void ForeignStream::bequeath(PlantTime now, pb::InputLegacy& out) const {
  if (!active(now)) return;
  out.set_timestamp(first_timestamp_ + static_cast<std::uint32_t>(last_ticks_));
  out.set_place(place_of(last_ticks_));
}

bool ForeignStream::inherit(PlantTime now, const pb::InputLegacy& old) {
  if (!old.has_place()) return true;
  if (!active(now)) return false;
  const std::int64_t ticks = unwrap(old.timestamp() - first_timestamp_, RtpTicks{last_ticks_}).value;
  const std::int64_t by = old.place() - place_of(ticks);
  if (by == 0) return placement_.settled(now - flow_.lag);
  placement_.put(origin() + (framed() ? by * frame() : time_of(by)));
  read_by_ = {};
  return false;
}

LipSync& ForeignSource::sync_of(const ForeignStream& stream) {
  return std::ranges::find(members_, &stream, [](const Member& each) { return each.stream.get(); })->sync;
}

void Inputs::bequeath(PlantTime now, pb::Legacy& out) const {
  for (const auto& [flow, foreign] : flows_) {
    pb::InputLegacy& input = *out.add_inputs();
    input.set_flow(flow);
    input.set_basis(foreign.source->sync_of(*foreign.stream).basis());
    foreign.stream->bequeath(now, input);
  }
}

std::optional<FlowId> Inputs::inherit(PlantTime now, const pb::Legacy& old) {
  std::optional<FlowId> misplaced;
  for (const pb::InputLegacy& input : old.inputs()) {
    const auto found = flows_.find(input.flow());
    if (found == flows_.end()) continue;
    const Foreign& foreign = found->second;
    foreign.source->sync_of(*foreign.stream).raise_basis(input.basis());
    if (!foreign.stream->inherit(now, input)) misplaced = input.flow();
  }
  return misplaced;
}

void Packetizer::bequeath(pb::StreamLegacy& out) const {
  out.set_ssrc(header_.ssrc);
  out.set_sequence(sequence_);
  out.set_due(epoch_ns(due_));
  out.set_frames(frames_.size());
}

bool Packetizer::inherit(const pb::StreamLegacy& old) {
  std::array<std::uint8_t, wire::kMaxRtpBytes> already_sent;
  while (epoch_ns(due_) < old.due()) pack(already_sent.data());
  header_.ssrc = old.ssrc();
  sequence_ = old.sequence();
  return epoch_ns(due_) == old.due() && frames_.size() == old.frames();
}

void RtpOutput::bequeath(pb::StreamLegacy& out) const {
  packets_.bequeath(out);
  out.set_packets_sent(packets_sent_);
  out.set_bytes_sent(payload_bytes_sent_);
}

bool RtpOutput::inherit(const pb::StreamLegacy& old) {
  packets_sent_ = old.packets_sent();
  payload_bytes_sent_ = old.bytes_sent();
  return packets_.inherit(old);
}

}  // namespace edge

bool Edges::has_threads() const {
  return !paced_outputs_.empty() ||
         std::ranges::any_of(flow_outputs_, [](const auto& each) { return each.second.paced() != nullptr; });
}

// A flow's sound and data are numbered by their time, and need nothing.
void Edges::bequeath(PlantTime now, pb::Legacy& out) const {
  inputs_.bequeath(now, out);
  for (const edge::RtpOutput& output : outputs_) output.bequeath(*out.add_streams());
  for (const auto& [flow, output] : flow_outputs_) {
    if (output.paced() == nullptr && output.pictures())
      output.pictures()->bequeath((*out.mutable_flow_streams())[flow]);
  }
}

bool Edges::take_up_sending(const pb::Legacy& old) {
  if (std::cmp_not_equal(old.streams_size(), outputs_.size())) return false;
  bool level = true;
  for (std::size_t i = 0; i < outputs_.size(); ++i) {
    level &= outputs_[i].inherit(old.streams(static_cast<int>(i)));
    due_[i] = {};  // so that it is asked again
  }
  for (auto& [flow, output] : flow_outputs_) {
    const auto stream = old.flow_streams().find(flow);
    if (stream != old.flow_streams().end() && output.pictures())
      level &= output.pictures()->inherit(stream->second);
  }
  return level;
}

}  // namespace fabric
