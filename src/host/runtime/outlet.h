// Sends to many hosts from one port, so that none of them can use up the buffer of another.
#pragma once

#include <boost/container/flat_map.hpp>

#include "host/runtime/udp_socket.h"

namespace fabric::runtime {

// A datagram counts against its socket until it has left the host, so a slow interface or a host that is
// switched off fills a shared buffer. All hosts do share one socket, and so one call, until it is full. Each
// that it then refuses is given a twin at once and loses nothing, and comes back when both have emptied.
class Outlet {
 public:
  struct Counts {
    std::uint64_t failed = 0;      // sends
    std::uint64_t set_apart = 0;   // times that a host was given a twin
    std::uint64_t fragmented = 0;  // datagrams

    Counts& operator+=(const Counts& more);
  };

  // Throws if the address cannot be had.
  Outlet(const Address& address, const SocketOptions& options);

  explicit Outlet(UdpSocket socket, bool reports_drops = false)
      : shared_(std::move(socket)), reports_drops_(reports_drops) {}

  // Another on the same port, for another thread. Throws if there can be none.
  Outlet twin() const { return Outlet(shared_.twin(), reports_drops_); }
  void drop_twins() { troubles_.clear(); }  // those that it made for itself

  // Reopens its socket, and returns true, if that has lost its interface.
  bool follow_interface();

  // The one that receives.
  UdpSocket& socket() { return shared_; }
  const UdpSocket& socket() const { return shared_; }

  // These return whether the kernel took everything.
  bool send(const Address& to, Datagrams datagrams);
  bool send_stamped(const Address& to, Bytes datagram);
  void send(std::span<const Outgoing> batches);  // in few calls

  // Whether a send to that host and port has failed in the last few seconds.
  bool failing(const Address& to) const;

  // To be called about once a second.
  void tend(TrueTime now);

  // Those that a transmit stamp may return on.
  void for_each_socket(const auto& visit) const {
    visit(shared_);
    for (const auto& [host, trouble] : troubles_) visit(trouble.twin);
  }

  const Counts& counts() const { return counts_; }

 private:
  // Of a host that has been set apart.
  struct Trouble {
    Address to;
    UdpSocket twin;
    std::size_t mtu = 0;  // of a path that was found too small
    TrueTime failed_at;
  };

  Trouble* apart(const Address& to);
  template <class Offer>
  bool attempt(const Address& to, Datagrams datagrams, Offer offer);
  bool overcome(int error, const Address& to, std::size_t packet_bytes);
  Trouble* set_apart(const Address& to);

  UdpSocket shared_;
  bool reports_drops_;
  boost::container::flat_map<std::uint32_t, Trouble> troubles_;  // by host
  boost::container::flat_map<std::uint64_t, TrueTime>
      failures_;  // by host and port, which a firewall tells apart
  Counts counts_;
};

}  // namespace fabric::runtime
