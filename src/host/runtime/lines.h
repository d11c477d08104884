// The sockets of dialled links. Such a link has one UDP port at each end, for media, requests and clocks
// alike, and is known by its keys and not by an address. So it passes NAT, and outlasts a change of address.
#pragma once

#include <deque>
#include <map>

#include "host/runtime/outlet.h"
#include "host/runtime/resolver.h"
#include "host/security/hosts.pb.h"
#include "host/security/tunnel.h"
#include "plant/plant.h"

namespace fabric::runtime {

// For a socket that dials: any address, by that line's interface.
SocketOptions options_for_line(const pb::HostIdentity& identity, std::uint32_t line);

// Every call but send() is for the thread that runs the machine.
class Lines {
 public:
  // What a hub knows of a host. Each may be empty.
  struct Secrets {
    std::string invitation;
    std::string key;
    bool revoked = false;  // it may still visit, to be told so
  };

  // A request that a host makes of a hub, outside its links.
  struct Visit {
    std::string host;
    bool by_invitation = false;
    std::string request;
    std::size_t socket = 0;
    Address from;
  };

  struct Standing {
    LinkId link = 0;
    bool up = false;
    std::optional<Address> peer;
  };

  using Room = std::function<MutableBytes()>;
  using Take = std::function<void(PortId port, std::size_t channel, const Received& plain)>;

  explicit Lines(std::optional<pb::HostIdentity> identity) : identity_(std::move(identity)) {}

  // Throws, having added no link, if a port cannot be had.
  void open_sockets(const Plant& plant, ProcessId self, std::span<const Port> added);
  security::Tunnel& add(const Plant& plant, ProcessId self, PortId port);  // which lasts as long as this

  bool has(PortId port) const { return ends_.contains(port); }
  bool empty() const { return ends_.empty(); }

  // Of what its tunnel has made. A hub sends nothing until it has heard from the other end.
  void send(PortId port, Datagrams datagrams);
  bool send_stamped(PortId port, Bytes datagram);

  bool receive(TrueTime now, const Room& room, const Take& take);  // returns whether more may wait
  std::vector<int> descriptors() const;
  std::vector<int> stamping_descriptors() const;

  // About once a second. The second closes sockets, so nothing may be watching them.
  bool tend(TrueTime now);  // returns whether to redial
  void redial(TrueTime now);

  // For a hub.
  void set_secrets(const std::map<std::string, Secrets>& by_host);
  void answer(const Visit& visit, const std::string& reply);
  std::function<void(Visit)> on_visit;

  std::vector<Standing> standings(TrueTime now) const;
  security::Tunnel::Counts visit_counts() const;
  Outlet::Counts outlet_counts() const;
  std::uint64_t overflows() const;
  std::uint64_t strangers() const { return strangers_; }
  std::uint64_t moves() const { return moves_; }

 private:
  struct Socket {
    std::string name;
    SocketOptions options;
    Outlet outlet;
  };
  struct End {
    End(LinkId link, bool calls, std::string secret) : tunnel(link, calls, std::move(secret)) {}

    security::Tunnel tunnel;
    std::size_t socket = 0;
    std::string host;  // at the other end
    std::optional<Address> peer;
    std::optional<Resolver> hub;  // if this end dials
    TrueTime dialled_at;
    bool up = false;  // as last logged
  };
  using Visitor = std::pair<std::string, bool>;  // as in Visit

  std::size_t socket_for(const Plant& plant, ProcessId self, const Port& port);
  void take_datagram(TrueTime now, std::size_t socket, Received received, const Take& take);
  void take_visit(TrueTime now, std::size_t socket, std::uint32_t number, const Received& received);
  void reply(std::size_t socket, const Address& to, Bytes datagram);
  std::string link_secret_of(const std::string& host, LinkId link) const;
  static bool must_redial(TrueTime now, const End& end);

  std::optional<pb::HostIdentity> identity_;
  mutable LendingMutex sending_;  // by any outlet, and to change an end's peer
  std::deque<Socket> sockets_;
  std::map<PortId, End> ends_;
  std::map<LinkId, PortId> ports_;
  std::map<std::string, Secrets> secrets_;
  std::map<Visitor, security::Tunnel> visitors_;
  std::uint64_t strangers_ = 0;
  std::uint64_t moves_ = 0;
};

}  // namespace fabric::runtime
