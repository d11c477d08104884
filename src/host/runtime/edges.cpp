#include "host/runtime/edges.h"

#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kMaxPacketBytes = 9216;  // more than ST 2110-10's extended limit
constexpr int kMaxBatchesAtOnce = 64;

}  // namespace

Edges::Edges(const std::string& own_address)
    : own_(own_address, 0), readable_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set")) {}

EdgeSocket Edges::open(const Address& address) {
  UdpSocket socket(address);
  socket.send_multicast_from(own_);
  return add(std::move(socket), address.raw().sin_port != 0);
}

EdgeSocket Edges::listen(const EdgePort& at) {
  const Address address(at.address, at.port);
  UdpSocket socket(address);
  if (address.multicast())
    socket.join(address, own_, at.source.empty() ? std::nullopt : std::optional(Address(at.source, 0)));
  return add(std::move(socket), true);
}

EdgeSocket Edges::add(UdpSocket socket, bool listens) {
  if (listens) {
    epoll_event event{EPOLLIN, {.u32 = next_}};
    checked(epoll_ctl(readable_.get(), EPOLL_CTL_ADD, socket.descriptor(), &event), "cannot watch a socket");
    socket.receive_batches();
    if (!batch_) batch_.emplace(kMaxReceiveBytes);
  }
  sockets_.emplace(next_, std::move(socket));
  events_.resize(sockets_.size());
  return next_++;
}

// Taken out of the set altogether, so that its packets cost the kernel no call into it.
void Edges::leave(EdgeSocket socket, bool left) {
  epoll_event event{EPOLLIN, {.u32 = socket}};
  epoll_ctl(readable_.get(), left ? EPOLL_CTL_DEL : EPOLL_CTL_ADD, sockets_.at(socket).descriptor(), &event);
}

void Edges::close(EdgeSocket socket) {
  closed_overflows_ += sockets_.at(socket).overflows();
  sockets_.erase(socket);
}

void Edges::send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) {
  if (!sockets_.at(socket).send({to.address, to.port}, datagrams)) ++sends_failed_;
}

void Edges::send(EdgeSocket socket, std::span<const EdgeBatch> batches) {
  outgoing_.clear();
  for (const auto& [to, datagrams] : batches) outgoing_.push_back({{to->address, to->port}, datagrams});
  sends_failed_ += sockets_.at(socket).send(outgoing_);
}

void Edges::deliver(const Oscillator& oscillator, Machine& machine) {
  if (!batch_) return;
  const int count = epoll_wait(readable_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  for (int i = 0; i < count; ++i) drain(events_[i].data.u32, oscillator, machine);
}

void Edges::drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine) {
  const Nanos to_true = realtime_to_true();
  for (int i = 0; batch_ && i < kMaxBatchesAtOnce; ++i) {
    const auto packets = batch_->receive(sockets_.at(socket).descriptor());
    for (const Received& packet : packets) {
      const TrueTime came = packet.stamp ? TrueTime{*packet.stamp + to_true} : true_now();
      if (packet.truncated || packet.segment > kMaxPacketBytes) {
        ++oversized_;
        continue;
      }
      const LocalTime arrived = oscillator.read(came);
      Bytes rest = packet.bytes;
      do {
        const Bytes one = rest.first(std::min(rest.size(), packet.segment));
        machine.on_edge(arrived, socket, one);
        rest = rest.subspan(one.size());
      } while (!rest.empty());
    }
    if (packets.size() < ReceiveBatch::kCount) return;
  }
}

void Edges::count(const CounterSink& sink) const {
  std::uint64_t overflows = closed_overflows_;
  for (const auto& [id, socket] : sockets_) overflows += socket.overflows();
  sink("edge_socket_overflows", overflows);
  sink("edge_sends_failed", sends_failed_);
  sink("edge_packets_oversized", oversized_);
}

}  // namespace fabric::runtime
