#include "host/runtime/links.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstring>
#include <thread>

#include "base/wire/by_kernel.h"
#include "host/runtime/host_network.h"
#include "host/runtime/tenure.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"
#include "host/security/derive.h"
#include "plant/networks.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kPoolBytes = std::size_t{12} << 30;
constexpr std::size_t kMaxHeldBack = 1 << 18;
constexpr std::size_t kMaxClockBytes = 1536;  // on the error queue a message has its link headers too
constexpr std::size_t kMaxDepartures = 256;
constexpr std::size_t kMostStrangersNamed = 8;
constexpr Nanos kTunnelPeriod = 25ms;

// An end that waits to be called has nothing else to send. This opens a stateful firewall to the call, and
// shows the neighbour any NAT between them.
constexpr std::uint8_t kKnock[] = {security::kHandshakeKind};
constexpr Nanos kKnockPeriod = 1s;

// A flood on one socket must leave the machine time to poll.
constexpr int kMaxReceivesAtOnce = 512;

// What is received is handed over in parts of about this size. They are then still in the cache, and a node,
// which keeps none of them, needs no more memory after a stall.
constexpr std::size_t kPartBytes = 128 << 10;

constexpr Traffic kTraffic[] = {Traffic::live, Traffic::urgent, Traffic::clock};

static_assert(security::Seal::kBytes <= wire::kControlSpare && security::Seal::kChannels == kChannels);

bool needs_seal(Traffic traffic, Bytes datagram) {
  return traffic == Traffic::clock || wire::TrunkKind{datagram.front()} == wire::TrunkKind::control;
}

bool ends_with(Bytes whole, Bytes end) {
  return whole.size() >= end.size() && std::ranges::equal(whole.last(end.size()), end);
}

}  // namespace

Links::Links(const Plant& plant, ProcessId self, const PortLayout& layout, FaultInjector& faults,
             std::string key, std::optional<pb::HostIdentity> identity)
    : faults_(faults),
      key_(identity ? security::derive(identity->key(), "links within the host") : std::move(key)),
      relays_(plant.processes[self].role == Role::router),
      lines_(std::move(identity)),
      pool_(kPoolBytes),
      clock_batch_(kMaxClockBytes) {
  for (Nanos waited{0};; waited += timing::kPortLook) {
    try {
      take_edition(plant, self, layout);
      if (!tenure::on_air()) deepen_trunks();  // as far as the running node has
      return;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || waited >= timing::kPortPatience) throw;
    }
    std::this_thread::sleep_for(timing::kPortLook);
  }
}

void Links::take_edition(const Plant& plant, ProcessId self, const PortLayout& layout) {
  const Process& process = plant.processes[self];
  const std::span added = std::span(process.ports).subspan(neighbours_.size());
  const auto group_of = [&](const Port& port) {
    return Group(interface_on(process, plant.links[port.link]).address, layout.set_of(port.link));
  };
  lines_.open_sockets(plant, self, added);
  std::vector<Group> groups = groups_;
  std::vector<Socket> opened;
  for (const Port& port : added) {
    if (std::ranges::count(groups, group_of(port)) != 0) continue;
    const auto& [address, set] = groups.emplace_back(group_of(port));
    for (const Traffic traffic : kTraffic) {
      const std::uint32_t dscp = traffic == Traffic::clock ? plant.dscp.clock : plant.dscp.media;
      SocketOptions options = options_at(process, address, dscp);
      options.receives_before_twins = true;
      opened.push_back({Outlet({address, layout.udp_port(self, set, traffic)}, options)});
      UdpSocket& udp = opened.back().outlet.socket();
      if (traffic != Traffic::clock) udp.receive_batches();
      receive_limit_ = std::min(receive_limit_, udp.receive_limit());
    }
  }
  groups_ = std::move(groups);
  std::ranges::move(opened, std::back_inserter(sockets_));
  for (const Port& port : added) {
    Neighbour neighbour{
        static_cast<std::size_t>(std::ranges::find(groups_, group_of(port)) - groups_.begin())};
    const std::string host = interface_on(plant.processes[port.peer], plant.links[port.link]).address;
    const Link& link = plant.links[port.link];
    const auto [caller, called] = std::minmax(process.name, plant.processes[port.peer].name);
    const bool calls = caller == process.name;
    const std::string named = fmt::format("link {}/{}/{}", caller, called, layout.set_of(port.link));
    if (!link.dial.empty()) {
      neighbour.tunnel = &lines_.add(plant, self, neighbours_.size());
    } else if (link.encrypted && !key_.empty()) {
      neighbour.tunnel = &tunnels_.emplace_back(0, calls, security::derive(key_, "encrypted " + named));
    }
    for (const Traffic traffic : kTraffic) {
      if (!link.dial.empty()) break;
      const Address address(host, layout.udp_port(port.peer, layout.set_of(port.link), traffic));
      neighbour.addresses[index(traffic)] = address;
      socket(neighbour.group, traffic).ports[address.key()] = neighbours_.size();
      socket(neighbour.group, Traffic::live).ports[address.key()] = neighbours_.size();  // by a kernel
    }
    neighbours_.push_back(neighbour);
    if (key_.empty()) continue;
    // Ids repeat from region to region, and differ between a tie line's ends. Names do neither.
    plant.region ? seals_.emplace_back(security::derive(key_, "sealed " + named), 0, calls, !calls)
                 : seals_.emplace_back(key_, port.link, self, port.peer);
  }
  for (PortId id = 0; id < neighbours_.size(); ++id)
    neighbours_[id].removed = plant.links[process.ports[id].link].removed;
  if (pipes_) pipes_->take_edition(plant, self, layout);
}

int Links::use_pipes(const Plant& plant, ProcessId self, const PortLayout& layout, int bell,
                     std::vector<LinkId> but) {
  pipes_.emplace(
      bell, [this](PortId port, TrueTime came, const PipeReader::Batch& batch) { admit(port, came, batch); },
      std::move(but));
  pipes_->take_edition(plant, self, layout);
  return pipes_->descriptor();
}

void Links::open_pipes(bool open) {
  if (pipes_) pipes_->set_open(open);
}

// Should the pipe close while its room fills, the datagram goes by loopback, which takes one of any size. A
// link that is made to lose datagrams keeps to its MTU, so that it loses as a cable would.
TrunkRoom Links::lend_room(PortId port, Lane lane) {
  if (!pipes_ || tunnel(port) != nullptr || faults_.harms_datagrams_to(port, true_now())) return {};
  return pipes_->lend(port, lane == Lane::live ? Traffic::live : Traffic::urgent);
}

void Links::send_trunk(PortId port, Lane lane, Datagrams datagrams) {
  const Traffic traffic = lane == Lane::live ? Traffic::live : Traffic::urgent;
  if (security::Tunnel* through = tunnel(port)) {
    through->close(
        index(traffic), datagrams, !is_dialled(port),
        [this, way = std::pair(port, traffic)](Datagrams closed) { put(way.first, way.second, closed); });
    return;
  }
  if (!seals_.empty() && needs_seal(traffic, datagrams.bytes)) {
    datagrams = {seals_[port].close(index(traffic), datagrams.bytes)};
  }
  if (pipes_ && pipes_->send(port, traffic, datagrams)) {
    ++counts_.pipe_sends;
    counts_.pipe_bytes_sent += datagrams.bytes.size();
    return;
  }
  put(port, traffic, datagrams);
}

void Links::put(PortId port, Traffic traffic, Datagrams datagrams) {
  ++counts_.sends;
  counts_.bytes_sent += datagrams.bytes.size();
  if (is_dialled(port)) return lines_.send(port, datagrams);
  const Neighbour& to = neighbours_[port];
  socket(to.group, traffic).outlet.send(to.addresses[index(traffic)], datagrams);
}

void Links::send_clock(PortId port, Bytes message, std::uint32_t token) {
  if (security::Tunnel* through = tunnel(port)) {
    through->close(index(Traffic::clock), {message}, false,
                   [&](Datagrams closed) { put_clock(port, closed.bytes, token); });
    return;
  }
  if (!seals_.empty()) message = seals_[port].close(index(Traffic::clock), message);
  if (const TrueTime left = true_now(); pipes_ && pipes_->send(port, Traffic::clock, {message})) {
    ++counts_.pipe_sends;
    if (token != 0) departed_.push_back({port, token, left});
    return;
  }
  put_clock(port, message, token);
}

void Links::put_clock(PortId port, Bytes message, std::uint32_t token) {
  Outlet& outlet = socket(neighbours_[port].group, Traffic::clock).outlet;
  const Address& to = neighbours_[port].addresses[index(Traffic::clock)];
  ++counts_.sends;
  if (token == 0) {
    is_dialled(port) ? lines_.send(port, {message}) : void(outlet.send(to, {message}));
  } else if (is_dialled(port) ? lines_.send_stamped(port, message) : outlet.send_stamped(to, message)) {
    departures_.push_back({port, token, {message.begin(), message.end()}});
  }
  if (departures_.size() > kMaxDepartures) {
    departures_.pop_front();
    ++counts_.stamps_missing;
  }
}

// A stamp is matched by the message that returns with it. The kernel's own numbering would slip by one if a
// send failed halfway, and every later stamp would then be wrong.
void Links::report_departures(int socket, const Oscillator& oscillator, Machine& machine) {
  for (bool more = true; more && !departures_.empty();) {
    const auto batch = clock_batch_.receive(socket, MSG_ERRQUEUE);
    more = batch.size() == ReceiveBatch::kCount;
    for (const Received& returned : batch) {
      const auto found = std::ranges::find_if(
          departures_, [&](const Departure& sent) { return ends_with(returned.bytes, sent.message); });
      if (found == departures_.end() || !returned.stamp) continue;
      const Departure departure = std::move(*found);
      departures_.erase(found);
      const TrueTime left = stamps_.read(true_now(), *returned.stamp);
      machine.on_clock_sent(departure.port, departure.token, oscillator.read(left));
    }
  }
}

// The sockets are listed first, since the machine may send, and so add to them.
void Links::report_departures(const Oscillator& oscillator, Machine& machine) {
  for (std::size_t told = 0; told < departed_.size();) {
    const Departed departed = departed_[told++];
    machine.on_clock_sent(departed.port, departed.token, oscillator.read(departed.left));
  }
  departed_.clear();
  if (departures_.empty()) return;
  boost::container::small_vector<int, 4> descriptors;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    socket(group, Traffic::clock).outlet.for_each_socket([&](const UdpSocket& udp) {
      descriptors.push_back(udp.descriptor());
    });
  }
  if (!lines_.empty()) std::ranges::copy(lines_.stamping_descriptors(), std::back_inserter(descriptors));
  for (const int descriptor : descriptors) report_departures(descriptor, oscillator, machine);
}

std::vector<int> Links::urgent_descriptors() const {
  std::vector<int> descriptors = lines_.descriptors();
  for (std::size_t i = 0; i < sockets_.size(); ++i) {
    const Traffic traffic = kTraffic[i % kChannels];
    if (quiet_ || traffic == Traffic::urgent || (traffic == Traffic::live && wakes_for_live()))
      std::ranges::copy(sockets_[i].inlet.descriptors(), std::back_inserter(descriptors));
  }
  return descriptors;
}

void Links::receive(bool urgent) {
  const TrueTime now = true_now();
  stamps_.update(now, realtime_to_true());
  backlogged_ = false;
  if (urgent || !quiet_) receive_sockets(urgent);
  if (urgent && !lines_.empty()) receive_lines(now);
  if (now >= poll_tunnels_at_ && tenure::on_air()) poll_tunnels(now);
  quiet_ = pipes_ && pipes_->has_every_link() && now > socket_used_at_ + timing::kQuietAfter;
  if (pipes_ && tenure::on_air()) pipes_->receive();
  plan_drain(now);
}

void Links::poll_tunnels(TrueTime now) {
  poll_tunnels_at_ = now + kTunnelPeriod;
  const bool knocks = now >= knock_at_;
  if (knocks) knock_at_ = now + kKnockPeriod;
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    if (tunnel(port) == nullptr || neighbours_[port].removed) continue;
    if (const std::string flight = tunnel(port)->poll(now); !flight.empty())
      put(port, Traffic::urgent, {security::as_bytes(flight)});
    if (knocks && !is_dialled(port) && !tunnel(port)->calls() && !tunnel(port)->has_keys())
      put(port, Traffic::urgent, {kKnock});
  }
}

void Links::receive_lines(TrueTime now) {
  backlogged_ |= lines_.receive(
      now, [this] { return live_room_.space(); },
      [this](PortId port, std::size_t channel, const Received& plain) {
        admit(port, kTraffic[channel], plain, live_room_.keep(plain.bytes.size()), nullptr);
      });
}

void Links::meet_neighbours() {
  if (pipes_ && tenure::on_air()) pipes_->meet_neighbours();
}

void Links::receive_sockets(bool urgent) {
  for (Socket& socket : sockets_) socket.receives = 0;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (urgent) receive_trunks(socket(group, Traffic::urgent), Traffic::urgent);
    receive_clocks(socket(group, Traffic::clock));
    receive_trunks(socket(group, Traffic::live), Traffic::live);
  }
}

// A process that receives a torrent cannot leave it in the socket until the next slot. Where the host allows
// only small buffers, one neighbour's burst can fill them, so it wakes for each.
void Links::plan_drain(TrueTime now) {
  if (now - window_start_ >= timing::kTorrentWindow) {
    const std::uint64_t bytes = counts_.bytes_received - bytes_before_window_;
    const Nanos window = std::min<Nanos>(now - window_start_, std::chrono::minutes{1});  // against overflow
    fills_in_ = window / 1024 * static_cast<std::int64_t>(1024 * receive_limit_ / (bytes + 1024));
    torrent_ = fills_in_ < timing::kTorrentFills;
    if (fills_in_ < kPauseRiddenOut) deepen_trunks();
    window_start_ = now;
    bytes_before_window_ = counts_.bytes_received;
  }
  drain_by_ = torrent_ ? now + std::max(fills_in_ / 2, timing::kTorrentDrainPeriod) : TrueTime::max();
}

void Links::deepen_trunks() try {
  for (std::size_t i = 0; may_deepen_ && i < sockets_.size(); ++i) {
    if (traffic_of(i) != Traffic::clock && !sockets_[i].inlet.is_deep())
      deepen(sockets_[i].outlet, sockets_[i].inlet);
  }
} catch (const std::system_error& error) {
  may_deepen_ = false;
  spdlog::warn("a pause of this host may overflow a socket: {}", error.what());
}

// One call a batch, and not recvmmsg, because each batch must land right after the last to keep chunks dense.
void Links::receive_trunks(Socket& socket, Traffic traffic) {
  const std::uint64_t before = counts_.bytes_received;
  for (socket.more = false; socket.receives < kMaxReceivesAtOnce; ++socket.receives) {
    socket.more = counts_.bytes_received - before >= kPartBytes;
    if (socket.more) return;
    const MutableBytes space = room_for(traffic).space();
    const std::optional<Received> received = socket.inlet.receive(space);
    if (!received) return;
    if (space.empty()) {
      ++counts_.no_memory;
    } else {
      admit(socket, traffic, *received);
    }
  }
  backlogged_ = true;
}

bool Links::receive_more() {
  bool any = false;
  for (std::size_t i = 0; i < sockets_.size(); ++i) {
    if (!sockets_[i].more) continue;
    receive_trunks(sockets_[i], kTraffic[i % kChannels]);
    any = true;
  }
  return any;
}

void Links::receive_clocks(Socket& socket) {
  for (std::size_t taken = 0; taken < kMaxReceivesAtOnce; taken += ReceiveBatch::kCount) {
    const auto batch = clock_batch_.receive(socket.outlet.socket().descriptor());
    for (Received received : batch) {
      const MutableBytes space = room_for(Traffic::clock).space();
      if (space.empty()) {
        ++counts_.no_memory;
        continue;
      }
      std::ranges::copy(received.bytes, space.begin());
      received.bytes = space.first(received.bytes.size());
      admit(socket, Traffic::clock, received);
    }
    if (batch.size() < ReceiveBatch::kCount) return;
  }
}

std::vector<ShardSockets> Links::open_shards(std::size_t socket) {
  deepen_trunks();
  if (!sockets_[socket].inlet.is_deep()) return {};
  return runtime::open_shards(sockets_[socket].outlet, traffic_of(socket) == Traffic::urgent);
}

std::pair<Address, Address> Links::ends_of(PortId port, Traffic traffic) const {
  const Neighbour& neighbour = neighbours_[port];
  return {sockets_[neighbour.group * kChannels + index(traffic)].outlet.socket().address(),
          neighbour.addresses[index(traffic)]};
}

std::pair<std::size_t, Address> Links::way_to(PortId port, Lane lane) const {
  const std::size_t channel = index(lane == Lane::live ? Traffic::live : Traffic::urgent);
  return {neighbours_[port].group * kChannels + channel, neighbours_[port].addresses[channel]};
}

// What a shard receives is no torrent for the machine's own thread.
void Links::admit(std::size_t socket, const Received& received, const BufferHold& hold, Siding& siding) {
  const std::uint64_t before = counts_.bytes_received;
  admit(sockets_[socket], kTraffic[socket % kChannels], received, hold, &siding);
  bytes_before_window_ += counts_.bytes_received - before;
}

// A flight is sent alone, but GRO may put it anywhere in a batch. It is taken out.
void Links::shake_hands(const Socket& socket, Received& received) {
  const auto port = socket.ports.find(received.from.key());
  if (port == socket.ports.end() || tunnel(port->second) == nullptr) return;
  MutableBytes& bytes = received.bytes;
  for (std::size_t at = 0; at < bytes.size();) {
    const std::size_t size = std::min(received.segment, bytes.size() - at);
    if (bytes[at] != security::kHandshakeKind) {
      at += size;
      continue;
    }
    const std::string next =
        size > sizeof kKnock ? tunnel(port->second)->on_handshake(true_now(), bytes.subspan(at, size)) : "";
    if (!next.empty()) put(port->second, Traffic::urgent, {security::as_bytes(next)});
    std::memmove(bytes.data() + at, bytes.data() + at + size, bytes.size() - at - size);
    bytes = bytes.first(bytes.size() - size);
  }
}

bool Links::decrypt(std::size_t socket, Received& received) {
  return decrypt(sockets_[socket], traffic_of(socket), received);
}

bool Links::decrypt(const Socket& socket, Traffic traffic, Received& received) const {
  if (tunnels_.empty()) return true;
  const auto port = socket.ports.find(received.from.key());
  if (port == socket.ports.end() || tunnel(port->second) == nullptr) return true;
  const auto opened =
      tunnel(port->second)->open(true_now(), index(traffic), received.bytes, received.segment);
  received.bytes = opened.bytes;
  received.segment = opened.segment;
  return !opened.bytes.empty();
}

void Links::note_stranger(const Address& from) {
  ++counts_.strangers;
  if (strangers_named_.size() == kMostStrangersNamed || !strangers_named_.insert(from.host()).second) return;
  spdlog::warn(
      "datagrams come from {}, which is no neighbour's address and port. If that is a NAT's, the link needs "
      "a `dial`",
      from.text());
}

void Links::admit(const Socket& socket, Traffic traffic, Received received) {
  if (traffic == Traffic::urgent && !tunnels_.empty()) shake_hands(socket, received);
  if (decrypt(socket, traffic, received))
    admit(socket, traffic, received, room_for(traffic).keep(received.bytes.size()), nullptr);
  socket_used_at_ = true_now();
}

void Links::admit(PortId port, TrueTime came, const PipeReader::Batch& batch) {
  if (batch.bytes.empty()) {
    ++counts_.malformed;
    return;
  }
  counts_.pipe_bytes_received += batch.bytes.size();
  DueQueue<Arrival>& queue = queue_for(batch.traffic);
  if (batch.may_keep)
    return admit({port, batch.traffic, came, batch.hold, queue}, batch.bytes, batch.segment);
  const MutableBytes space = room_for(batch.traffic).space();
  if (space.empty()) {
    ++counts_.no_memory;
    return;
  }
  std::memcpy(space.data(), batch.bytes.data(), batch.bytes.size());
  admit({port, batch.traffic, came, room_for(batch.traffic).keep(batch.bytes.size()), queue},
        space.first(batch.bytes.size()), batch.segment);
}

void Links::admit(const Socket& socket, Traffic traffic, const Received& received, const BufferHold& hold,
                  Siding* siding) {
  const auto port = socket.ports.find(received.from.key());
  if (port == socket.ports.end()) return note_stranger(received.from);
  admit(port->second, traffic, received, hold, siding);
}

void Links::admit(PortId port, Traffic traffic, const Received& received, const BufferHold& hold,
                  Siding* siding) {
  DueQueue<Arrival>& queue = siding != nullptr ? siding->held_back : queue_for(traffic);
  if (received.bytes.empty() || received.truncated) {
    ++counts_.malformed;
    return;
  }
  // The kernel takes a moment to start stamping. A trunk can do without, but a clock cannot.
  if (!received.stamp && traffic == Traffic::clock) {
    ++counts_.stamps_missing;
    return;
  }
  if (traffic == Traffic::live && tunnel(port) == nullptr) mark_if_by_kernel(port, received);
  ++counts_.receives;
  counts_.bytes_received += received.bytes.size();

  // A stamp reads as the future if the date was stepped just now, and must not hold up the link.
  const TrueTime now = true_now();
  const TrueTime came = received.stamp ? std::min(now, stamps_.read(now, *received.stamp)) : now;
  if (pipes_ && siding == nullptr) pipes_->receive(port, came);  // as a link leaves its pipe
  admit({port, traffic, came, hold, queue, siding}, received.bytes, received.segment);
}

void Links::admit(const Entry& entry, MutableBytes bytes, std::size_t segment) {
  heard_big_ |= entry.traffic != Traffic::clock && wire::is_big(bytes);
  const std::size_t most = segment * kMaxBatchDatagrams;
  for (std::size_t at = 0; at < bytes.size(); at += most) {
    const MutableBytes part = bytes.subspan(at, std::min(most, bytes.size() - at));
    is_sealed(entry.port) ? unseal(entry, part, segment) : hold_back(entry, part, segment);
  }
}

// forward.bpf.c says so by the port that the batch seems to come from.
void Links::mark_if_by_kernel(PortId port, const Received& received) const {
  const auto is_from = [&](Traffic traffic) {
    return received.from.key() == neighbours_[port].addresses[index(traffic)].key();
  };
  if (!is_from(Traffic::live))
    wire::mark_by_kernel(received.bytes, received.segment, is_from(Traffic::urgent));
}

// Sealed datagrams are sent alone, but GRO may put one anywhere in a batch.
void Links::unseal(const Entry& entry, MutableBytes bytes, std::size_t segment) {
  using Verdict = security::Seal::Verdict;
  std::size_t media_from = 0;
  for (std::size_t at = 0; at < bytes.size(); at += segment) {
    const MutableBytes datagram = bytes.subspan(at, std::min(segment, bytes.size() - at));
    if (!needs_seal(entry.traffic, datagram)) continue;
    if (at > media_from) hold_back(entry, bytes.subspan(media_from, at - media_from), segment);
    media_from = at + datagram.size();

    const Verdict verdict = seals_[entry.port].open(index(entry.traffic), datagram);
    if (verdict == Verdict::fresh) {
      const std::size_t size = datagram.size() - security::Seal::kBytes;
      hold_back(entry, datagram.first(size), size);
    } else {
      ++(verdict == Verdict::stale ? counts_.stale : counts_.forged);
    }
  }
  if (media_from < bytes.size()) hold_back(entry, bytes.subspan(media_from), segment);
}

void Links::hold_back(const Entry& entry, MutableBytes bytes, std::size_t segment) {
  DueQueue<Arrival>& queue = entry.queue;
  urgent_events_ += entry.traffic == Traffic::urgent ? 1 : 0;
  if (queue.size() >= kMaxHeldBack) {
    ++counts_.no_memory;
    return;
  }
  const Datagrams batch{bytes, segment};
  const Passage passage =
      faults_.pass(entry.port, entry.traffic, entry.came, count_of(batch), batch.bytes.size(),
                   entry.siding != nullptr ? &entry.siding->last_due[entry.port] : nullptr);
  counts_.injected_losses += count_of(batch) - std::popcount(passage.delivered | passage.overtaken);
  if (entry.traffic == Traffic::clock) add_correction(bytes, passage.correction);

  const auto queue_runs = [&](std::uint64_t mask, TrueTime due) {
    for_each_run(batch, mask, [&](Datagrams run) {
      queue.push(due, {entry.port, entry.traffic, run, entry.hold});
    });
  };
  queue_runs(passage.delivered, passage.at);
  queue_runs(passage.overtaken, passage.overtaken_at);
}

void Links::deliver(TrueTime now, const Oscillator& oscillator, Machine& machine) {
  hand_over(now, oscillator, machine);
  while (receive_more()) hand_over(true_now(), oscillator, machine);
}

void Links::hand_over(TrueTime now, const Oscillator& oscillator, Machine& machine) {
  const LocalTime local = oscillator.read(now);
  const auto give = [&](TrueTime due, const Arrival& arrival) {
    if (arrival.traffic == Traffic::clock) {
      machine.on_clock(local, arrival.port, arrival.datagrams.bytes, oscillator.read(due));
    } else {
      machine.on_trunk(local, arrival.port, arrival.datagrams, arrival.hold);
    }
  };
  clocks_.release(now, give);
  live_.release(now, give);
  urgent_events_ += urgent_.next_due() <= now ? 1 : 0;
  urgent_.release(now, give);
}

void Links::tend(TrueTime now) {
  pool_.tend();
  if (pipes_ && tenure::on_air()) pipes_->tend();
  for (Socket& socket : sockets_) socket.outlet.tend(now);
}

void Links::follow_interfaces() {
  for (Socket& socket : sockets_) {
    if (socket.outlet.follow_interface()) socket.inlet.follow_interface();
  }
}

std::size_t Links::receiving_sockets() const {
  std::size_t count = 0;
  for (const Socket& socket : sockets_) count += socket.inlet.depth();
  return count;
}

std::uint64_t Links::overflows() const {
  std::uint64_t overflows = lines_.overflows();
  for (const Socket& socket : sockets_)
    overflows += socket.outlet.socket().overflows() + socket.inlet.overflows();
  return overflows;
}

void Links::count(const CounterSink& sink, const Beside& beside) const {
  Outlet::Counts sent = beside.outlets;
  for (const Socket& socket : sockets_) sent += socket.outlet.counts();
  sent += lines_.outlet_counts();
  security::Tunnel::Counts tunnelled = lines_.visit_counts();
  std::uint64_t without_keys = 0;
  for (const Neighbour& each : neighbours_) {
    if (each.tunnel == nullptr) continue;
    tunnelled += each.tunnel->counts();
    without_keys += each.removed || each.tunnel->has_keys() ? 0 : 1;
  }
  sink("links_without_keys", without_keys);
  sink("link_handshakes", tunnelled.handshakes);
  sink("link_addresses_changed", lines_.moves());
  sink("datagrams_without_key", tunnelled.keyless);
  sink("socket_overflows", overflows() + beside.overflows + (pipes_ ? pipes_->overflows() : 0));
  sink("pipes", pipes_ ? pipes_->sending() : 0);
  sink("pipe_sends", counts_.pipe_sends);
  sink("pipe_bytes_sent", counts_.pipe_bytes_sent);
  sink("pipe_bytes_received", counts_.pipe_bytes_received);
  sink("sockets_receiving", receiving_sockets());
  sink("socket_sends", counts_.sends + beside.sends);
  sink("socket_sends_failed", sent.failed);
  sink("socket_hosts_set_apart", sent.set_apart);
  sink("datagrams_fragmented", sent.fragmented);
  sink("socket_receives", counts_.receives);
  sink("socket_bytes_sent", counts_.bytes_sent + beside.bytes_sent);
  sink("socket_bytes_received", counts_.bytes_received);
  sink("datagrams_from_strangers", counts_.strangers + lines_.strangers());
  sink("datagrams_forged", counts_.forged + tunnelled.forged);
  sink("datagrams_replayed_or_early", counts_.stale + tunnelled.replayed);
  sink("datagrams_of_bad_size", counts_.malformed);
  sink("datagrams_without_memory", counts_.no_memory);
  sink("datagrams_lost_by_injection", counts_.injected_losses);
  sink("clock_stamps_missing", counts_.stamps_missing);
}

}  // namespace fabric::runtime
