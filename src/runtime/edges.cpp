#include "runtime/edges.h"

#include <sys/epoll.h>

#include "runtime/true_clock.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kMaxPacketBytes = 9216;  // more than ST 2110-10's extended limit
constexpr int kMaxSocketsAtOnce = 256;
constexpr int kMaxBatchesAtOnce = 64;

}  // namespace

Edges::Edges() : readable_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set")) {}

EdgeSocket Edges::open(const Address& address) {
  const EdgeSocket id = sockets_.size();
  sockets_.emplace_back(address);
  if (address.raw().sin_port != 0) {
    epoll_event event{EPOLLIN, {.u32 = id}};
    checked(epoll_ctl(readable_.get(), EPOLL_CTL_ADD, sockets_.back().descriptor(), &event),
            "cannot watch a socket");
    if (!batch_) batch_.emplace(kMaxPacketBytes);
  }
  return id;
}

void Edges::send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) {
  if (!sockets_[socket].send({to.address, to.port}, datagrams)) ++sends_failed_;
}

void Edges::deliver(const Oscillator& oscillator, Machine& machine) {
  if (!batch_) return;
  epoll_event events[kMaxSocketsAtOnce];
  const int count = epoll_wait(readable_.get(), events, kMaxSocketsAtOnce, 0);
  for (int i = 0; i < count; ++i) drain(events[i].data.u32, oscillator, machine);
}

void Edges::drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine) {
  const Nanos to_true = realtime_to_true();
  for (int i = 0; batch_ && i < kMaxBatchesAtOnce; ++i) {
    const auto packets = batch_->receive(sockets_[socket].descriptor());
    for (const Received& packet : packets) {
      const TrueTime came = packet.stamp ? TrueTime{*packet.stamp + to_true} : true_now();
      if (packet.truncated) {
        ++oversized_;
      } else {
        machine.on_edge(oscillator.read(came), socket, packet.bytes);
      }
    }
    if (packets.size() < ReceiveBatch::kCount) return;
  }
}

void Edges::count(const CounterSink& sink) const {
  std::uint64_t overflows = 0;
  for (const UdpSocket& socket : sockets_) overflows += socket.overflows();
  sink("edge_socket_overflows", overflows);
  sink("edge_sends_failed", sends_failed_);
  sink("edge_packets_oversized", oversized_);
}

}  // namespace fabric::runtime
