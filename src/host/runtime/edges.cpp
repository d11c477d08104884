#include "host/runtime/edges.h"

#include <algorithm>

#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"
#include "plant/networks.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kMaxPacketBytes = 9216;  // more than ST 2110-10's extended limit
constexpr int kMaxBatchesAtOnce = 64;
constexpr std::uint64_t kScatter = 0x9E37'79B9'7F4A'7C15;  // 2^64 over the golden ratio

auto& outlet_of(auto& sender, const EdgeAddress& to) {
  return to.plane == Plane::red ? sender.front() : sender.back();
}

}  // namespace

Edges::Edges(Process process, Dscp dscp, std::uint16_t source_port)
    : process_(std::move(process)),
      dscp_(dscp),
      source_port_(source_port),
      readable_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set")) {}

EdgeSocket Edges::open(const EdgePort& at) {
  if (at.port != 0) return listen(at);
  senders_.emplace(next_, open_sender());
  return next_++;
}

// The port that is free at red's address may be taken at blue's.
Edges::Sender Edges::open_sender() const {
  constexpr int kMostTrials = 8;
  for (int trial = 1;; ++trial) try {
      Sender sender;
      for (const Plane plane : kPlanes) {
        const Address own(interface_in(process_, plane).address,
                          sender.empty() ? 0 : sender.front().socket().port());
        if (!sender.empty() && sender.front().socket().address().host() == own.host()) break;
        SocketOptions options = options_at(process_, own.host_text(), dscp_.media);
        options.reports_drops = !own.loopback();  // which has no queue, and would report every closed port
        options.preferred_port = trial == 1 ? source_port_ : 0;
        sender.emplace_back(own, options);
      }
      return sender;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || trial == kMostTrials) throw;
    }
}

Membership Edges::membership(const EdgePort& at) const {
  return {{at.address, at.port},
          interface_number(process_, at.plane),
          at.source.empty() ? std::nullopt : std::optional(Address(at.source, 0))};
}

// The kernel reports a group only when what the whole interface wants of it changes, so every socket in it
// leaves and joins. That would lose the packets that came meanwhile, so senders that are heard are held
// apart. A socket that asks for just one of those then stays, and the change is a brief request for all.
void Edges::rejoin(const EdgePort& at) {
  std::vector<std::pair<UdpSocket*, Membership>> members;
  std::vector<Descriptor> held;
  for (const auto& [id, member] : groups_) {
    if (member.at.address != at.address || member.at.plane != at.plane || unjoined_.contains(id)) continue;
    const Membership& own = members.emplace_back(&sockets_.at(id), membership(member.at)).second;
    if (true_now() < member.heard + timing::kStillSending)
      held.push_back(hold_group({own.group, own.interface, member.sender}));
  }
  if (!held.empty()) {
    hold_group({members.front().second.group, members.front().second.interface});
    std::erase_if(members, [](const auto& each) { return each.second.source.has_value(); });
  }
  for (const auto& [socket, member] : members) socket->leave(member);
  for (const auto& [socket, member] : members) socket->join(member);
}

EdgeSocket Edges::listen(const EdgePort& at) {
  const Address address(at.address, at.port);
  SocketOptions options = options_at(
      process_, address.multicast() ? interface_in(process_, at.plane).address : at.address, dscp_.media);
  if (address.multicast()) options.membership = (at.plane == Plane::red ? " red " : " blue ") + at.source;
  UdpSocket socket(address, options);
  const int error = address.multicast() ? join(socket, at) : 0;
  if (error != 0 && !(error == ENODEV && options.may_be_absent))
    throw std::system_error(error, std::generic_category(), "cannot join " + address.text());

  epoll_event event{EPOLLIN, {.u32 = next_}};
  checked(epoll_ctl(readable_.get(), EPOLL_CTL_ADD, socket.descriptor(), &event), "cannot watch a socket");
  socket.receive_batches();
  if (!batch_) batch_.emplace(kMaxReceiveBytes);
  if (address.multicast()) groups_[next_] = {at};
  if (error != 0) unjoined_[next_] = at;
  // A group may be joined on each plane, and from more than one sender.
  const std::uint64_t sender = at.source.empty() ? 0 : ntohl(Address(at.source, 0).host());
  names_[next_] = (address.key() << 16 | static_cast<std::uint64_t>(at.plane)) + sender * kScatter;
  named_[names_[next_]] = next_;
  sockets_.emplace(next_, std::move(socket));
  events_.resize(sockets_.size());
  return next_++;
}

std::uint16_t Edges::port(EdgeSocket socket) const {
  return (senders_.contains(socket) ? senders_.at(socket).front().socket() : sockets_.at(socket)).port();
}

// Taken out of the set altogether, so that its packets cost the kernel no call into it.
void Edges::leave(EdgeSocket socket, bool left) {
  epoll_event event{EPOLLIN, {.u32 = socket}};
  epoll_ctl(readable_.get(), left ? EPOLL_CTL_DEL : EPOLL_CTL_ADD, sockets_.at(socket).descriptor(), &event);
}

void Edges::close(EdgeSocket socket) {
  if (senders_.contains(socket)) {
    for (const Outlet& outlet : senders_.at(socket)) counts_ += outlet.counts();
    senders_.erase(socket);
    return;
  }
  leave(socket, true);  // closing would not do that while another process has it open
  closed_overflows_ += sockets_.at(socket).overflows();
  sockets_.erase(socket);
  groups_.erase(socket);
  unjoined_.erase(socket);
  named_.erase(names_.extract(socket).mapped());
}

std::optional<EdgeSocket> Edges::socket_named(std::uint64_t name) const {
  const auto found = named_.find(name);
  return found == named_.end() ? std::nullopt : std::optional(found->second);
}

void Edges::send(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) {
  if (const auto sender = senders_.find(socket); sender != senders_.end()) {
    outlet_of(sender->second, to).send({to.address, to.port}, datagrams);
  } else if (!sockets_.at(socket).send({to.address, to.port}, datagrams)) {
    ++counts_.failed;
  }
}

void Edges::send(EdgeSocket socket, std::span<const EdgeBatch> batches) {
  send(senders_.at(socket), batches, outgoing_);
}

Edges::Sender Edges::twin(EdgeSocket socket) const {
  Sender twin;
  for (const Outlet& outlet : senders_.at(socket)) twin.push_back(outlet.twin());
  return twin;
}

bool Edges::failing(const Sender& sender, const EdgeAddress& to) {
  return outlet_of(sender, to).failing({to.address, to.port});
}

void Edges::send(Sender& sender, std::span<const EdgeBatch> batches, std::vector<Outgoing>& scratch) {
  for (Outlet& outlet : sender) {
    scratch.clear();
    for (const auto& [to, datagrams] : batches) {
      if (&outlet_of(sender, *to) == &outlet) scratch.push_back({{to->address, to->port}, datagrams});
    }
    outlet.send(scratch);
  }
}

// A group's packets leave by the plane's interface. A host's may leave by another, unless the plane names its
// own.
bool Edges::unsent(const EdgeAddress& to) const {
  const Address address(to.address, to.port);
  if (address.multicast()) {
    if (unplugged_[static_cast<std::size_t>(to.plane)]) return true;
  } else if (!address.loopback()) {
    const Interface own = interface_in(process_, to.plane);
    const std::uint16_t from_port = senders_.empty() ? 0 : port(senders_.begin()->first);
    const WayOut way{
        Address(own.address, 0).host(), address.host(), own.name, from_port, to.port, dscp_.media};
    if (blocked_.contains(*ways_.insert(way).first)) return true;
  }
  return std::ranges::any_of(senders_, [&](const auto& each) { return failing(each.second, to); });
}

void Edges::tend(TrueTime now) {
  for (auto& [id, sender] : senders_) {
    for (Outlet& outlet : sender) outlet.tend(now);
  }
  std::erase_if(unjoined_, [&](const auto& each) { return join(sockets_.at(each.first), each.second) == 0; });
}

// A socket belongs to a group on one interface, even if it is bound to none.
void Edges::follow_interface(std::optional<Plane> plane) {
  for (auto& [id, sender] : senders_) {
    for (Outlet& outlet : sender) outlet.follow_interface();
  }
  for (auto& [id, socket] : sockets_) {
    const auto group = groups_.find(id);
    if ((group == groups_.end() || group->second.at.plane != plane) && !socket.has_lost_interface()) continue;
    epoll_event event{EPOLLIN, {.u32 = id}};
    const bool watched = epoll_ctl(readable_.get(), EPOLL_CTL_MOD, socket.descriptor(), &event) == 0;
    socket.reopen();
    if (watched) leave(id, false);
    if (group != groups_.end() && join(socket, group->second.at) != 0)
      unjoined_.emplace(id, group->second.at);
  }
}

bool Edges::sends_afar() const { return !senders_.empty() && reaches_afar(process_); }

// Any host takes a moment to answer, so it must be silent at two looks.
void Edges::note_blocked(BlockedWays ways) {
  blocked_ = std::move(ways.unplugged);
  std::ranges::set_intersection(unanswered_, ways.unanswered, std::inserter(blocked_, blocked_.end()));
  unanswered_ = std::move(ways.unanswered);
}

void Edges::deliver(const Oscillator& oscillator, Machine& machine) {
  if (sockets_.empty()) return;
  const int count = epoll_wait(readable_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  for (int i = 0; i < count; ++i) drain(events_[i].data.u32, oscillator, machine);
}

void Edges::drain(EdgeSocket socket, const Oscillator& oscillator, Machine& machine) {
  for (int i = 0; batch_ && i < kMaxBatchesAtOnce; ++i) {
    const auto packets = batch_->receive(sockets_.at(socket).descriptor());
    hand_over(socket, packets, oscillator, machine);
    if (packets.size() < ReceiveBatch::kCount) return;
  }
}

void Edges::hand_over(EdgeSocket socket, std::span<const Received> packets, const Oscillator& oscillator,
                      Machine& machine) {
  const Nanos to_true = realtime_to_true();
  const TrueTime now = true_now();
  stamps_.update(now, to_true);
  if (const auto group = groups_.find(socket); group != groups_.end() && !packets.empty())
    std::tie(group->second.sender, group->second.heard) = std::pair(packets.back().from, now);
  for (const Received& packet : packets) {
    const TrueTime came = packet.stamp ? stamps_.read(now, *packet.stamp) : now;
    if (packet.truncated || packet.segment > kMaxPacketBytes) {
      ++oversized_;
      continue;
    }
    const LocalTime arrived = oscillator.read(came);
    Bytes rest = packet.bytes;
    do {
      const Bytes one = rest.first(std::min(rest.size(), packet.segment));
      machine.on_edge(arrived, socket, one, packet.from.key());
      rest = rest.subspan(one.size());
    } while (!rest.empty());
  }
}

std::uint64_t Edges::overflows() const {
  std::uint64_t overflows = closed_overflows_;
  for (const auto& [id, socket] : sockets_) overflows += socket.overflows();
  return overflows;
}

void Edges::count(const CounterSink& sink, Outlet::Counts beside) const {
  Outlet::Counts sent = beside += counts_;
  for (const auto& [id, sender] : senders_) {
    for (const Outlet& outlet : sender) sent += outlet.counts();
  }
  sink("edge_socket_overflows", overflows());
  sink("edge_sends_failed", sent.failed);
  sink("edge_hosts_set_apart", sent.set_apart);
  sink("edge_packets_fragmented", sent.fragmented);
  sink("edge_packets_oversized", oversized_);
}

}  // namespace fabric::runtime
