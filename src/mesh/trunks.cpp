#include "mesh/trunks.h"

#include <numeric>

namespace fabric {

TrunkQueue::TrunkQueue(Io& io, BigRuns& big, const BigRuns::Way& way)
    : packer_(way.datagram_bytes, way.kind,
              [&io, port = way.port, lane = way.kind == wire::TrunkKind::live ? Lane::live : Lane::urgent](
                  Datagrams batch) { io.send_trunk(port, lane, batch); }),
      pages_(io, way.port, way.kind),
      big_(&big),
      way_(way) {}

// Sequence numbers start from the time, which outruns any count that an earlier run reached.
Trunks::Trunks(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io),
      big_(io),
      kinship_(plant.edition),
      ties_(plant, self, epoch_ns(now)),
      sequence_(epoch_ns(now)) {
  take_edition(plant, self);
}

void Trunks::take_edition(const Plant& plant, ProcessId self) {
  kinship_.take_edition(plant.edition);
  for (const Port& port : std::span(plant.processes[self].ports).subspan(port_count())) {
    const Link& link = plant.links[port.link];
    const std::size_t spare = wire::kIpAndUdpBytes + (link.encrypted ? wire::kCipherSpare : 0);
    datagram_bytes_.push_back(std::min(link.mtu - spare, kMaxBatchBytes));
    control_bytes_.push_back(0);
    BigRuns::Way way{static_cast<PortId>(port_count()), static_cast<std::uint16_t>(datagram_bytes_.back())};
    live_.emplace_back(io_, big_, way);
    way.kind = wire::TrunkKind::backlog;
    backlog_.emplace_back(io_, big_, way);
  }
}

std::size_t Trunks::control_room(PortId port) const {
  constexpr std::size_t kFixedFields = 96;
  const std::size_t datagram =
      (small_ & port_bit(port)) != 0 ? kLeastMtu - wire::kIpAndUdpBytes : datagram_bytes_[port];
  return datagram - wire::kControlSpare - kFixedFields - Kinship::kBytes -
         (ties_.has(port) ? TieLines::kBytes : 0);
}

void Trunks::send(PortId port, Lane lane, wire::TrunkMessage& message) {
  message.set_sequence(++sequence_);
  kinship_.sign(port, message);
  if (ties_.has(port)) ties_.sign(port, message);
  control_.resize(wire::kKindBytes + message.ByteSizeLong());
  control_[0] = static_cast<std::uint8_t>(wire::TrunkKind::control);
  message.SerializeWithCachedSizesToArray(&control_[wire::kKindBytes]);
  control_bytes_[port] += control_.size();
  io_.send_trunk(port, lane, {control_, control_.size()});
  message.Clear();
}

// It leaves no room for a seal: a dialled link's cipher vouches for it, and a plant with none has no key.
void Trunks::send_full_size(PortId port) {
  wire::TrunkMessage message;
  message.set_sequence(sequence_ + 1);
  kinship_.sign(port, message);
  if (ties_.has(port)) ties_.sign(port, message);
  message.mutable_padding()->resize(datagram_bytes_[port]);
  message.mutable_padding()->resize(2 * datagram_bytes_[port] - wire::kKindBytes - message.ByteSizeLong());
  send(port, Lane::live, message);
}

void Trunks::send_spans(PortId port) {
  constexpr std::size_t kSpanBytes = 24;
  wire::TrunkMessage message;
  for (const auto& [stream, span] : live_[port].spans_.take()) {
    if ((message.spans_size() + 1) * kSpanBytes > control_room(port)) send(port, Lane::live, message);
    wire::SpanSent& said = *message.add_spans();
    said.set_stream(stream);
    said.set_first(span.first);
    said.set_length(span.end - span.first);
    said.set_packets(span.packets);
  }
  if (message.spans_size() > 0) send(port, Lane::live, message);
}

void Trunks::send_manifest(PortId port) {
  constexpr int kPartsAtOnce = 16;  // so that a long one does not fill the line's queue
  wire::TrunkMessage message;
  for (int part = 0; part < kPartsAtOnce && ties_.tell(port, message, control_room(port)); ++part)
    send(port, Lane::live, message);
}

void Trunks::flush_live(PortId port, wire::Cue cue) { live_[port].flush(cue); }

void Trunks::flush_live() {
  for (TrunkQueue& queue : live_) queue.flush();
}

void Trunks::flush_backlog() {
  for (TrunkQueue& queue : backlog_) queue.flush();
}

void Trunks::count(const CounterSink& sink) const {
  const auto bytes = [](const std::vector<TrunkQueue>& queues) {
    return std::transform_reduce(queues.begin(), queues.end(), std::uint64_t{0}, std::plus(),
                                 std::mem_fn(&TrunkQueue::bytes));
  };
  sink("live_bytes_sent", bytes(live_));
  sink("backlog_bytes_sent", bytes(backlog_));
  std::uint64_t oversized = big_.oversized();
  for (PortId port = 0; port < port_count(); ++port)
    oversized += live_[port].packer_.oversized() + backlog_[port].packer_.oversized();
  sink("packets_over_mtu", oversized);
}

}  // namespace fabric
