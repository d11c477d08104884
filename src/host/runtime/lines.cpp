#include "host/runtime/lines.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "host/runtime/host_network.h"
#include "host/runtime/layout.h"
#include "host/runtime/tenure.h"
#include "host/security/derive.h"
#include "host/security/roster.h"
#include "plant/networks.h"

namespace fabric::runtime {
namespace {

using security::Tunnel;

constexpr Nanos kLineDownAfter = 1s;

// A NAT may hold on to a mapping that leads nowhere, and only another port gets a new one. It is longer than
// a handshake takes on the longest link.
constexpr Nanos kRedialAfter = 3s;

constexpr int kMostFromALine = 512;  // at one wake-up: a flood must leave the machine time to poll

const Address kAnyAddress("0.0.0.0", 0);

bool is_heard(TrueTime now, const Tunnel& tunnel) { return now < tunnel.heard_at() + kLineDownAfter; }

}  // namespace

SocketOptions options_for_line(const pb::HostIdentity& identity, std::uint32_t line) {
  const int count = identity.interfaces_size();
  return {.interface = count == 0 ? "" : identity.interfaces(static_cast<int>(line % count)),
          .may_be_absent = true};
}

std::size_t Lines::socket_for(const Plant& plant, ProcessId self, const Port& port) {
  const Link& link = plant.links[port.link];
  const Process& process = plant.processes[self];
  Address address = kAnyAddress;
  SocketOptions options;
  if (link.b == self) {
    address = Address(interface_on(process, link).address, parse_dial(link.dial).port);
    options = options_at(process, address.host_text(), 0);
  } else if (identity_) {
    options = options_for_line(*identity_, line_of(link));
    options.membership = fmt::format(" link {}", port.link);
  } else {
    throw std::invalid_argument(fmt::format(
        R"("{}" dials a hub, so its host needs an identity: see `fabric invite` and `fabric join`)",
        process.name));
  }
  options.dscp = plant.dscp.media;
  const std::string name = address.text() + options.membership;
  const std::size_t at = std::ranges::find(sockets_, name, &Socket::name) - sockets_.begin();
  if (at == sockets_.size()) sockets_.push_back({name, options, Outlet(address, options)});
  return at;
}

void Lines::open_sockets(const Plant& plant, ProcessId self, std::span<const Port> added) {
  for (const Port& port : added) {
    if (!plant.links[port.link].dial.empty()) socket_for(plant, self, port);
  }
}

Tunnel& Lines::add(const Plant& plant, ProcessId self, PortId id) {
  const Port& port = plant.processes[self].ports[id];
  const Link& link = plant.links[port.link];
  const std::string& host = plant.processes[port.peer].host;
  const bool calls = link.a == self;
  End& end = ends_
                 .try_emplace(id, port.link, calls,
                              calls && identity_ ? security::link_secret(identity_->key(), port.link)
                                                 : link_secret_of(host, port.link))
                 .first->second;
  end.socket = socket_for(plant, self, port);
  end.host = host;
  if (calls) end.peer = end.hub.emplace(link.dial).address();
  ports_[port.link] = id;
  return end.tunnel;
}

std::string Lines::link_secret_of(const std::string& host, LinkId link) const {
  const auto found = secrets_.find(host);
  return found == secrets_.end() || found->second.revoked ? ""
                                                          : security::link_secret(found->second.key, link);
}

void Lines::set_secrets(const std::map<std::string, Secrets>& by_host) {
  secrets_ = by_host;
  for (auto& [port, end] : ends_) {
    if (!end.hub) end.tunnel.set_secret(link_secret_of(end.host, end.tunnel.number()));
  }
  for (const auto& [host, secrets] : secrets_) {
    for (const bool by_invitation : {false, true}) {
      visitors_.try_emplace({host, by_invitation}, security::visit_number(host, by_invitation), false, "")
          .first->second.set_secret(by_invitation ? secrets.invitation : secrets.key);
    }
  }
}

void Lines::send(PortId port, Datagrams datagrams) {
  const End& end = ends_.at(port);
  const std::lock_guard lock(sending_);
  if (end.peer) sockets_[end.socket].outlet.send(*end.peer, datagrams);
}

bool Lines::send_stamped(PortId port, Bytes datagram) {
  const End& end = ends_.at(port);
  const std::lock_guard lock(sending_);
  return end.peer && sockets_[end.socket].outlet.send_stamped(*end.peer, datagram);
}

void Lines::reply(std::size_t socket, const Address& to, Bytes datagram) {
  const std::lock_guard lock(sending_);
  if (!datagram.empty()) sockets_[socket].outlet.send(to, {datagram});
}

bool Lines::receive(TrueTime now, const Room& room, const Take& take) {
  bool more = false;
  for (std::size_t socket = 0; socket < sockets_.size(); ++socket) {
    int left = kMostFromALine;
    for (; left > 0; --left) {
      const std::optional<Received> received = sockets_[socket].outlet.socket().receive(room());
      if (!received) break;
      take_datagram(now, socket, *received, take);
    }
    more |= left == 0;
  }
  return more;
}

void Lines::take_datagram(TrueTime now, std::size_t socket, Received received, const Take& take) {
  if (received.truncated || received.bytes.size() <= security::kCipherBytes) {
    ++strangers_;
    return;
  }
  const auto word = security::CipherWord::of(security::word_in(received.bytes));
  const auto port = ports_.find(word.number);
  if (port == ports_.end() || word.channel >= kChannels)
    return take_visit(now, socket, word.number, received);
  End& end = ends_.at(port->second);
  if (received.bytes[0] == security::kHandshakeKind)
    return reply(socket, received.from, security::as_bytes(end.tunnel.on_handshake(now, received.bytes)));

  const Tunnel::Opened opened = end.tunnel.open(now, word.channel, received.bytes, 0);
  if (opened.bytes.empty()) return;
  // Only what is authentic, and newer than all before it, can move the link, so a recording cannot.
  if (!end.hub && opened.is_newest && (!end.peer || end.peer->key() != received.from.key())) {
    moves_ += end.peer ? 1 : 0;
    spdlog::info("{} dials link {} from {}", end.host, word.number, received.from.text());
    const std::lock_guard lock(sending_);
    end.peer = received.from;
  }
  received.bytes = opened.bytes;
  received.segment = opened.segment;
  take(port->second, word.channel, received);
}

void Lines::take_visit(TrueTime now, std::size_t socket, std::uint32_t number, const Received& received) {
  bool known = false;
  for (auto& [visitor, tunnel] : visitors_) {
    if (tunnel.number() != number) continue;
    known = true;
    if (received.bytes[0] == security::kHandshakeKind) {
      reply(socket, received.from, security::as_bytes(tunnel.on_handshake(now, received.bytes)));
      continue;
    }
    std::vector<std::uint8_t> copy(received.bytes.begin(), received.bytes.end());  // it may be another host's
    if (const Bytes request = tunnel.open(now, 0, copy, 0).bytes; !request.empty() && on_visit)
      on_visit(
          {visitor.first, visitor.second, std::string(security::as_text(request)), socket, received.from});
  }
  strangers_ += known ? 0 : 1;
}

void Lines::answer(const Visit& visit, const std::string& text) {
  visitors_.at({visit.host, visit.by_invitation})
      .close(0, {security::as_bytes(text)}, false,
             [&](Datagrams closed) { reply(visit.socket, visit.from, closed.bytes); });
}

std::vector<int> Lines::descriptors() const {
  std::vector<int> all(sockets_.size());
  std::ranges::transform(sockets_, all.begin(),
                         [](const Socket& each) { return each.outlet.socket().descriptor(); });
  return all;
}

std::vector<int> Lines::stamping_descriptors() const {
  std::vector<int> all;
  const std::lock_guard lock(sending_);
  for (const Socket& socket : sockets_)
    socket.outlet.for_each_socket([&](const UdpSocket& udp) { all.push_back(udp.descriptor()); });
  return all;
}

bool Lines::must_redial(TrueTime now, const End& end) {
  return end.hub && now > std::max(end.tunnel.heard_at(), end.dialled_at) + kRedialAfter;
}

bool Lines::tend(TrueTime now) {
  const std::lock_guard lock(sending_);
  bool due = false;
  for (Socket& socket : sockets_) {
    socket.outlet.tend(now);
    due |= socket.outlet.socket().has_lost_interface();
  }
  for (auto& [visitor, tunnel] : visitors_) tunnel.poll(now);
  for (auto& [port, end] : ends_) {
    if (end.dialled_at == TrueTime{}) end.dialled_at = now;
    const bool up = is_heard(now, end.tunnel);
    if (end.hub && !up) end.peer = end.hub->address();
    if (std::exchange(end.up, up) != up) {
      spdlog::log(up ? spdlog::level::info : spdlog::level::warn, "link {}, with {}, is {}",
                  end.tunnel.number(), end.hub ? end.hub->dial() : end.host, up ? "up" : "silent");
    }
    due |= must_redial(now, end);
  }
  return due && tenure::on_air();
}

// After a failure it tries again at the next look.
void Lines::redial(TrueTime now) try {
  const std::lock_guard lock(sending_);
  for (auto& [port, end] : ends_) {
    if (!must_redial(now, end)) continue;
    end.dialled_at = now;
    end.hub->look_again();
    Socket& socket = sockets_[end.socket];
    socket.outlet = Outlet(kAnyAddress, socket.options);
  }
  for (Socket& socket : sockets_) socket.outlet.follow_interface();
} catch (const std::system_error& error) {
  spdlog::warn("cannot dial again: {}", error.what());
}

std::vector<Lines::Standing> Lines::standings(TrueTime now) const {
  std::vector<Standing> all;
  all.reserve(ends_.size());
  for (const auto& [port, end] : ends_)
    all.push_back({end.tunnel.number(), is_heard(now, end.tunnel), end.peer});
  return all;
}

Tunnel::Counts Lines::visit_counts() const {
  Tunnel::Counts counts;
  for (const auto& [visitor, tunnel] : visitors_) counts += tunnel.counts();
  counts.handshakes = 0;  // of links only
  return counts;
}

Outlet::Counts Lines::outlet_counts() const {
  Outlet::Counts counts;
  const std::lock_guard lock(sending_);
  for (const Socket& socket : sockets_) counts += socket.outlet.counts();
  return counts;
}

std::uint64_t Lines::overflows() const {
  std::uint64_t overflows = 0;
  for (const Socket& socket : sockets_) overflows += socket.outlet.socket().overflows();
  return overflows;
}

}  // namespace fabric::runtime
