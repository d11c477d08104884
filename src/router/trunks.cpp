#include "router/trunks.h"

namespace fabric {

TrunkPacker::TrunkPacker(Io& io, PortId port, wire::TrunkKind kind, std::size_t datagram_bytes)
    : io_(io), port_(port), kind_(kind), datagram_bytes_(datagram_bytes) {}

bool TrunkPacker::start_datagram(std::size_t needed) {
  if (wire::kKindBytes + needed > datagram_bytes_) {
    ++oversized_;
    return false;
  }
  if (batch_.empty()) {
    batch_.resize(std::min(kMaxBatchBytes / datagram_bytes_, kMaxBatchDatagrams) * datagram_bytes_);
  }
  if (datagram_end_ == batch_.data() + batch_.size()) flush();
  if (datagram_end_ - next_ >= static_cast<std::ptrdiff_t>(wire::kLabelBytes)) wire::put32(next_, 0);

  std::uint8_t* start = next_ == nullptr ? batch_.data() : datagram_end_;
  *start = static_cast<std::uint8_t>(kind_);
  next_ = start + wire::kKindBytes;
  datagram_end_ = start + datagram_bytes_;
  return true;
}

void TrunkPacker::flush() {
  if (next_ == nullptr) return;
  const Bytes bytes(batch_.data(), next_);
  io_.send_trunk(port_, kind_ == wire::TrunkKind::live ? Lane::live : Lane::urgent, {bytes, datagram_bytes_});
  bytes_sent_ += bytes.size();
  next_ = datagram_end_ = nullptr;
}

// Sequence numbers start from the time, which outruns any count that an earlier run reached.
Trunks::Trunks(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io), sequence_(epoch_ns(now)) {
  for (const Port& port : plant.processes[self].ports) {
    const std::size_t bytes = std::min(plant.links[port.link].mtu - wire::kIpAndUdpBytes, kMaxBatchBytes);
    const PortId id = datagram_bytes_.size();
    live_.emplace_back(io, id, wire::TrunkKind::live, bytes);
    backlog_.emplace_back(io, id, wire::TrunkKind::backlog, bytes);
    datagram_bytes_.push_back(bytes);
  }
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
  for (TrunkPacker& packer : live_) packer.flush();
}

void Trunks::flush_backlog() {
  for (TrunkPacker& packer : backlog_) packer.flush();
}

void Trunks::count(const CounterSink& sink) const {
  const auto sum = [](const std::vector<TrunkPacker>& packers, auto field) {
    std::uint64_t total = 0;
    for (const TrunkPacker& packer : packers) total += (packer.*field)();
    return total;
  };
  sink("live_bytes_sent", sum(live_, &TrunkPacker::bytes_sent));
  sink("backlog_bytes_sent", sum(backlog_, &TrunkPacker::bytes_sent));
  sink("packets_over_mtu", sum(live_, &TrunkPacker::oversized) + sum(backlog_, &TrunkPacker::oversized));
}

}  // namespace fabric
