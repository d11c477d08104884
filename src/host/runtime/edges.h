// A node's sockets for plain RTP and RTCP.
#pragma once

#include <sys/epoll.h>

#include <boost/container/flat_map.hpp>

#include "base/io/counters.h"
#include "host/oscillator/oscillator.h"
#include "host/runtime/udp_socket.h"

namespace fabric::runtime {

class Edges {
 public:
  // Multicast is sent and joined on the interface that has this address.
  explicit Edges(const std::string& own_address);

  EdgeSocket open(const Address& address);
  EdgeSocket listen(const EdgePort& at);
  void close(EdgeSocket socket);
  std::uint16_t port(EdgeSocket socket) const { return sockets_.at(socket).port(); }
  void send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams);
  void send(EdgeSocket socket, std::span<const EdgeBatch> batches);

  // `deliver` drains every socket but those that are left.
  void leave(EdgeSocket socket, bool left);
  void deliver(const Oscillator& oscillator, Machine& machine);
  void drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine);

  void count(const CounterSink& sink) const;

 private:
  EdgeSocket add(UdpSocket socket, bool listens);

  Address own_;
  boost::container::flat_map<EdgeSocket, UdpSocket> sockets_;
  std::vector<epoll_event> events_;  // one for each socket
  EdgeSocket next_ = 0;
  Descriptor readable_;  // an epoll set, so that idle sockets cost nothing
  std::optional<ReceiveBatch> batch_;
  std::vector<Outgoing> outgoing_;
  std::uint64_t sends_failed_ = 0;
  std::uint64_t closed_overflows_ = 0;
  std::uint64_t oversized_ = 0;
};

}  // namespace fabric::runtime
