// A process's ends of its links: trunk and clock datagrams, held back by whatever is injected on each link.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <set>
#include <vector>

#include "base/io/counters.h"
#include "host/faults/injector.h"
#include "host/oscillator/oscillator.h"
#include "host/runtime/chunk_pool.h"
#include "host/runtime/due_queue.h"
#include "host/runtime/layout.h"
#include "host/runtime/lines.h"
#include "host/runtime/pipes.h"
#include "host/runtime/socket_bank.h"
#include "host/runtime/stamp_clock.h"
#include "host/security/seal.h"

namespace fabric::runtime {

class Links {
 public:
  struct Arrival {
    PortId port = 0;
    Traffic traffic = Traffic::live;
    Datagrams datagrams;
    BufferHold hold;
  };

  // What a shard has received, and an injected delay still holds back.
  struct Siding {
    DueQueue<Arrival> held_back;
    boost::container::flat_map<PortId, TrueTime> last_due;
  };

  // With a `key`, links between hosts are encrypted. On the others, clock messages and trunk control
  // datagrams are sealed. A host that dials has an `identity` in its place.
  Links(const Plant& plant, ProcessId self, const PortLayout& layout, FaultInjector& faults, std::string key,
        std::optional<pb::HostIdentity> identity = {});

  // Throws, with nothing changed, if a port cannot be had.
  void take_edition(const Plant& plant, ProcessId self, const PortLayout& layout);

  // From then on, links within the host go by shared memory. `bell` is an eventfd that ends the sleep.
  // Returns a descriptor that is readable when it is time to meet_neighbours().
  int use_pipes(const Plant& plant, ProcessId self, const PortLayout& layout, int bell,
                std::vector<LinkId> but);
  void open_pipes(bool open);
  void meet_neighbours();
  bool may_sleep(TrueTime until) { return !pipes_ || pipes_->may_sleep(until, listening_); }

  TrunkRoom lend_room(PortId port, Lane lane);
  void send_trunk(PortId port, Lane lane, Datagrams datagrams);
  void send_clock(PortId port, Bytes message, std::uint32_t token);

  // The sockets whose traffic must wake this process.
  std::vector<int> urgent_descriptors() const;
  bool wakes_for_live() const { return listening_ || may_overflow(); }
  bool sockets_are_quiet() const { return quiet_; }  // so that all wake it, and none is read until one does
  bool may_overflow() const { return torrent_ && receive_limit_ < kWantedBufferBytes; }
  void listen_for_live(bool on) { listening_ = on; }
  std::size_t burst_room() const { return std::min<std::size_t>(receive_limit_, kWantedBufferBytes) / 2; }

  // Between them these empty the sockets. `urgent` says whether any of those above is readable.
  void receive(bool urgent);
  void deliver(TrueTime now, const Oscillator& oscillator, Machine& machine);
  void report_departures(const Oscillator& oscillator, Machine& machine);

  TrueTime wake_by() const { return backlogged_ ? TrueTime::min() : drain_by_; }
  TrueTime urgent_due() const {
    return std::min(urgent_.next_due(), listening_ ? live_.next_due() : TrueTime::max());
  }
  std::uint64_t urgent_events() const { return urgent_events_; }  // arrivals and deliveries

  // For shards.h, which numbers the sockets as this does.
  bool heard_big() const { return heard_big_; }
  std::size_t socket_count() const { return sockets_.size(); }
  std::vector<ShardSockets> open_shards(std::size_t socket);  // none for a clock's, or as socket_bank.h says
  Outlet& outlet_of(std::size_t socket) { return sockets_[socket].outlet; }
  static Traffic traffic_of(std::size_t socket) { return static_cast<Traffic>(socket % kChannels); }
  std::pair<std::size_t, Address> way_to(PortId port, Lane lane) const;
  ChunkPool& pool() { return pool_; }
  bool decrypt(std::size_t socket, Received& received);  // for any thread; false if nothing is left of it
  void admit(std::size_t socket, const Received& received, const BufferHold& hold, Siding& siding);

  security::Tunnel* tunnel(PortId port) const { return neighbours_[port].tunnel; }  // if it is encrypted
  bool is_dialled(PortId port) const { return lines_.has(port); }
  Lines& lines() { return lines_; }

  std::pair<Address, Address> ends_of(PortId port, Traffic traffic) const;  // its own, and the neighbour's

  std::size_t port_count() const { return neighbours_.size(); }
  std::span<security::Seal> seals() { return seals_; }  // by port, or none

  void tend(TrueTime now);  // about once a second
  void follow_interfaces();
  std::uint64_t overflows() const;
  std::size_t receiving_sockets() const;

  struct Beside {  // what other sockets on the same ports have counted
    Outlet::Counts outlets;
    std::uint64_t sends = 0, bytes_sent = 0, overflows = 0;
  };
  void count(const CounterSink& sink, const Beside& beside) const;

 private:
  struct Neighbour {
    std::size_t group = 0;
    std::array<Address, kChannels> addresses;
    security::Tunnel* tunnel = nullptr;
    bool removed = false;
  };
  struct Entry {  // how a batch came in
    PortId port = 0;
    Traffic traffic = Traffic::live;
    TrueTime came;
    const BufferHold& hold;
    DueQueue<Arrival>& queue;
    Siding* siding = nullptr;  // whose queue that is
  };
  struct Departure {  // a clock message that awaits its transmit stamp
    PortId port = 0;
    std::uint32_t token = 0;
    std::vector<std::uint8_t> message;
  };
  struct Departed {  // by a pipe
    PortId port = 0;
    std::uint32_t token = 0;
    TrueTime left;
  };
  struct Socket {
    Outlet outlet;
    Inlet inlet{outlet.socket()};
    boost::container::flat_map<std::uint64_t, PortId> ports;  // by the sender's Address::key
    int receives = 0;                                         // at this wake-up
    bool more = false;                                        // it was not emptied
  };

  using Group = std::pair<std::string, std::size_t>;  // one set of ports at one of the process's addresses

  Socket& socket(std::size_t group, Traffic traffic) { return sockets_[group * kChannels + index(traffic)]; }
  ChunkPool::Cursor& room_for(Traffic traffic) {
    return traffic == Traffic::live || !relays_ ? live_room_ : other_room_;
  }
  static std::size_t index(Traffic traffic) { return static_cast<std::size_t>(traffic); }

  bool is_sealed(PortId port) const { return !seals_.empty() && tunnel(port) == nullptr; }
  void put(PortId port, Traffic traffic, Datagrams datagrams);
  void put_clock(PortId port, Bytes message, std::uint32_t token);
  void poll_tunnels(TrueTime now);
  void receive_lines(TrueTime now);
  void shake_hands(const Socket& socket, Received& received);
  bool decrypt(const Socket& socket, Traffic traffic, Received& received) const;
  void note_stranger(const Address& from);
  void report_departures(int socket, const Oscillator& oscillator, Machine& machine);
  void plan_drain(TrueTime now);
  void deepen_trunks();
  void receive_sockets(bool urgent);
  void receive_trunks(Socket& socket, Traffic traffic);
  bool receive_more();
  void hand_over(TrueTime now, const Oscillator& oscillator, Machine& machine);
  void receive_clocks(Socket& socket);
  void admit(const Socket& socket, Traffic traffic, Received received);
  void admit(const Socket& socket, Traffic traffic, const Received& received, const BufferHold& hold,
             Siding* siding);
  void admit(PortId port, Traffic traffic, const Received& received, const BufferHold& hold, Siding* siding);
  void admit(PortId port, TrueTime came, const PipeReader::Batch& batch);
  void admit(const Entry& entry, MutableBytes bytes, std::size_t segment);
  DueQueue<Arrival>& queue_for(Traffic traffic) {
    return traffic == Traffic::urgent ? urgent_ : traffic == Traffic::live ? live_ : clocks_;
  }
  void mark_if_by_kernel(PortId port, const Received& received) const;
  void unseal(const Entry& entry, MutableBytes bytes, std::size_t segment);
  void hold_back(const Entry& entry, MutableBytes bytes, std::size_t segment);

  FaultInjector& faults_;
  std::string key_;
  bool relays_;  // and so keeps backfill
  std::vector<Neighbour> neighbours_;
  std::vector<security::Seal> seals_;     // by port, or none
  std::deque<security::Tunnel> tunnels_;  // of links that are not dialled
  Lines lines_;
  TrueTime poll_tunnels_at_;
  TrueTime knock_at_;
  std::set<std::uint32_t> strangers_named_;
  std::vector<Group> groups_;
  std::vector<Socket> sockets_;  // kChannels for each group
  std::size_t receive_limit_ = kWantedBufferBytes;
  ChunkPool pool_;
  ChunkPool::Cursor live_room_{pool_};
  ChunkPool::Cursor other_room_{pool_};
  ReceiveBatch clock_batch_;
  DueQueue<Arrival> urgent_;
  DueQueue<Arrival> live_;
  DueQueue<Arrival> clocks_;
  std::deque<Departure> departures_;
  std::optional<Pipes> pipes_;
  std::vector<Departed> departed_;
  TrueTime socket_used_at_;
  bool quiet_ = false;
  StampClock stamps_;
  std::uint64_t urgent_events_ = 0;
  bool backlogged_ = false;
  TrueTime drain_by_ = TrueTime::max();
  TrueTime window_start_;
  std::uint64_t bytes_before_window_ = 0;
  bool torrent_ = false;
  bool may_deepen_ = true;
  bool heard_big_ = false;
  Nanos fills_in_ = Nanos::max();  // a socket's buffer, at the latest rate
  bool listening_ = false;

  struct {
    std::uint64_t sends = 0, bytes_sent = 0, receives = 0, bytes_received = 0;
    std::uint64_t strangers = 0, malformed = 0, no_memory = 0, injected_losses = 0, stamps_missing = 0;
    std::uint64_t pipe_sends = 0, pipe_bytes_sent = 0, pipe_bytes_received = 0;
    std::uint64_t forged = 0, stale = 0;
  } counts_;
};

}  // namespace fabric::runtime
