// A node's sockets for plain RTP and RTCP.
#pragma once

#include <sys/epoll.h>

#include <boost/container/flat_map.hpp>
#include <map>

#include "base/io/counters.h"
#include "host/oscillator/oscillator.h"
#include "host/runtime/host_network.h"
#include "host/runtime/outlet.h"
#include "host/runtime/stamp_clock.h"
#include "host/runtime/ways_out.h"
#include "plant/plant.h"

namespace fabric::runtime {

class Edges {
 public:
  // Plain RTP leaves from `source_port`, unless that is 0 or taken.
  Edges(Process process, Dscp dscp, std::uint16_t source_port = 0);

  using Sender = std::vector<Outlet>;  // red's, and then blue's if that is another

  // For another thread: one that sends from the same ports. Throws if there can be none.
  Sender twin(EdgeSocket socket) const;
  static void send(Sender& sender, std::span<const EdgeBatch> batches, std::vector<Outgoing>& scratch);
  static bool failing(const Sender& sender, const EdgeAddress& to);

  // With port 0 it only sends, from the same port in each plane.
  EdgeSocket open(const EdgePort& at);
  EdgeSocket listen(const EdgePort& at);
  void close(EdgeSocket socket);
  void rejoin(const EdgePort& at);  // as Io::rejoin_edge
  std::uint16_t port(EdgeSocket socket) const;
  void send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams);
  void send(EdgeSocket socket, std::span<const EdgeBatch> batches);
  bool unsent(const EdgeAddress& to) const;

  // `deliver` drains every socket but those that are left.
  void leave(EdgeSocket socket, bool left);
  void deliver(const Oscillator& oscillator, Machine& machine);
  void drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine);

  // For a socket that another thread reads.
  bool listens(EdgeSocket socket) const { return sockets_.contains(socket); }
  UdpSocket& listener(EdgeSocket socket) { return sockets_.at(socket); }
  void hand_over(EdgeSocket socket, std::span<const Received> packets, const Oscillator& oscillator,
                 Machine& machine);

  // About once a second. If it sends beyond loopback, it is to be given the host's unplugged_planes()
  // too, and those of its ways_in_use() that are blocked.
  void tend(TrueTime now);
  bool sends_afar() const;
  void note_unplugged(Unplugged planes) { unplugged_ = planes; }
  std::set<WayOut> ways_in_use() { return std::exchange(ways_, {}); }  // since the last call
  void note_blocked(BlockedWays ways);

  // Reopens the sockets whose interface has gone, and those in a group on a plane whose address has come
  // back.
  void follow_interface(std::optional<Plane> plane);

  // Of a socket that listens: the same in any process that has it.
  std::uint64_t name_of(EdgeSocket socket) const { return names_.at(socket); }
  std::optional<EdgeSocket> socket_named(std::uint64_t name) const;

  std::uint64_t overflows() const;
  void count(const CounterSink& sink, Outlet::Counts beside) const;

 private:
  struct Member {
    EdgePort at;
    Address sender = {};  // of its last packet
    TrueTime heard = {};
  };

  Sender open_sender() const;
  Membership membership(const EdgePort& at) const;
  int join(UdpSocket& socket, const EdgePort& at) const { return socket.join(membership(at)); }

  Process process_;
  Dscp dscp_;
  std::uint16_t source_port_;
  boost::container::flat_map<EdgeSocket, UdpSocket> sockets_;  // that listen
  boost::container::flat_map<EdgeSocket, Sender> senders_;
  std::map<EdgeSocket, std::uint64_t> names_;
  std::map<std::uint64_t, EdgeSocket> named_;
  std::map<EdgeSocket, Member> groups_;
  std::map<EdgeSocket, EdgePort> unjoined_;  // until the host has their plane's address
  Unplugged unplugged_{};
  mutable std::set<WayOut> ways_;  // that `unsent` has been asked about
  std::set<WayOut> unanswered_;    // at the last look
  std::set<WayOut> blocked_;
  std::vector<epoll_event> events_;  // one for each socket
  EdgeSocket next_ = 0;
  Descriptor readable_;  // an epoll set, so that idle sockets cost nothing
  std::optional<ReceiveBatch> batch_;
  StampClock stamps_;
  std::vector<Outgoing> outgoing_;
  Outlet::Counts counts_;  // but for those of open senders
  std::uint64_t closed_overflows_ = 0;
  std::uint64_t oversized_ = 0;
};

}  // namespace fabric::runtime
