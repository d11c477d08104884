// A node's sockets for plain RTP and RTCP.
#pragma once

#include <vector>

#include "io/counters.h"
#include "oscillator/oscillator.h"
#include "runtime/udp_socket.h"

namespace fabric::runtime {

class Edges {
 public:
  Edges();

  EdgeSocket open(const Address& address);
  void send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams);
  void deliver(const Oscillator& oscillator, Machine& machine);

  void count(const CounterSink& sink) const;

 private:
  void drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine);

  std::vector<UdpSocket> sockets_;
  Descriptor readable_;  // an epoll set, so that idle sockets cost nothing
  std::optional<ReceiveBatch> batch_;
  std::uint64_t sends_failed_ = 0;
  std::uint64_t oversized_ = 0;
};

}  // namespace fabric::runtime
