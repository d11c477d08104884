#include "mesh/trunks.h"

#include <numeric>

namespace fabric {
namespace {

// A batch's datagrams are padded to one size, which need be no more than the fullest of them. That saves a
// fifth of the bytes where packets of 1,200 travel alone. Small packets soon fill one, and end the search.
std::size_t fullest_datagram(std::span<const TrunkPacket> packets, std::size_t room) {
  std::size_t fullest = wire::kKindBytes;
  std::size_t used = wire::kKindBytes;
  for (const TrunkPacket& packet : packets) {
    const std::size_t size = wire::kLabelBytes + packet.size;
    used = (used + size > room ? wire::kKindBytes : used) + size;
    fullest = std::max(fullest, used);
    if (fullest > room - room / 32) return room;
  }
  return fullest;
}

}  // namespace

// Sequence numbers start from the time, which outruns any count that an earlier run reached.
Trunks::Trunks(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io), sequence_(epoch_ns(now)) {
  replant(plant, self);
}

void Trunks::replant(const Plant& plant, ProcessId self) {
  for (const Port& port : std::span(plant.processes[self].ports).subspan(port_count())) {
    datagram_bytes_.push_back(std::min(plant.links[port.link].mtu - wire::kIpAndUdpBytes, kMaxBatchBytes));
  }
  live_.resize(datagram_bytes_.size());
  backlog_.resize(datagram_bytes_.size());
  batch_.resize(kMaxBatchBytes);
}

std::size_t Trunks::control_room(PortId port) const {
  constexpr std::size_t kFixedFields = 64;
  return datagram_bytes_[port] - wire::kControlSpare - kFixedFields;
}

void Trunks::send(PortId port, Lane lane, wire::TrunkMessage& message) {
  message.set_sequence(++sequence_);
  control_.resize(wire::kKindBytes + message.ByteSizeLong());
  control_[0] = static_cast<std::uint8_t>(wire::TrunkKind::control);
  message.SerializeWithCachedSizesToArray(&control_[wire::kKindBytes]);
  io_.send_trunk(port, lane, {control_, control_.size()});
  message.Clear();
}

void Trunks::flush_live() {
  for (PortId port = 0; port < live_.size(); ++port) flush(port, live_[port], wire::TrunkKind::live);
}

void Trunks::flush_backlog() {
  for (PortId port = 0; port < backlog_.size(); ++port) flush(port, backlog_[port], wire::TrunkKind::backlog);
}

// Packs the queue into equal datagrams, and sends them in as few batches as may be.
void Trunks::flush(PortId port, TrunkQueue& queue, wire::TrunkKind kind) {
  constexpr std::size_t kLead = 16;
  if (queue.packets_.empty()) return;
  const std::span<const TrunkPacket> packets = queue.packets_;
  const std::size_t segment = fullest_datagram(packets, datagram_bytes_[port]);
  const Lane lane = kind == wire::TrunkKind::live ? Lane::live : Lane::urgent;
  std::uint8_t* const start = batch_.data();
  std::uint8_t* const limit = start + std::min(kMaxBatchBytes / segment, kMaxBatchDatagrams) * segment;
  std::uint8_t* next = start;
  std::uint8_t* datagram_end = start;

  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (i + kLead < packets.size()) prefetch(packets[i + kLead].data, packets[i + kLead].size);
    const TrunkPacket& packet = packets[i];
    const std::size_t size = wire::kLabelBytes + packet.size;
    if (size > static_cast<std::size_t>(datagram_end - next)) {
      if (wire::kKindBytes + size > segment) {
        ++oversized_;
        continue;
      }
      if (datagram_end == limit) {
        io_.send_trunk(port, lane, {Bytes(start, next), segment});
        datagram_end = start;
      } else {
        std::memset(next, 0, datagram_end - next);
      }
      *datagram_end = static_cast<std::uint8_t>(kind);
      next = datagram_end + wire::kKindBytes;
      datagram_end += segment;
    }
    wire::write_label(next, packet.stream, packet.size);
    copy_short(next + wire::kLabelBytes, packet.bytes());
    next += size;
  }
  if (next != start) io_.send_trunk(port, lane, {Bytes(start, next), segment});
  queue.packets_.clear();
}

void Trunks::count(const CounterSink& sink) const {
  const auto bytes = [](const std::vector<TrunkQueue>& queues) {
    return std::transform_reduce(queues.begin(), queues.end(), std::uint64_t{0}, std::plus(),
                                 std::mem_fn(&TrunkQueue::bytes));
  };
  sink("live_bytes_sent", bytes(live_));
  sink("backlog_bytes_sent", bytes(backlog_));
  sink("packets_over_mtu", oversized_);
}

}  // namespace fabric
