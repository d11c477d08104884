// The boundary between protocol logic and a runtime, real or simulated.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/io/bytes.h"
#include "base/io/counters.h"
#include "base/io/edge_address.h"
#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric {

class Detour;
struct Plant;
namespace wire {
struct TableRow;
}

// A trunk has two lanes. `urgent` wakes the receiver. `live` waits for its next wake-up, whatever the cause.
enum class Lane : std::uint8_t { live, urgent };

// Of a control message: sent again until it arrives, in order, or only once.
enum class Delivery : std::uint8_t { reliable, urgent };

// Datagrams laid end to end, as GSO and GRO have them: each `segment` bytes long, but for the last.
struct Datagrams {
  Bytes bytes;
  std::size_t segment = 0;
};

inline constexpr std::size_t kMaxBatchBytes = 65'000;
inline constexpr std::size_t kMaxBatchDatagrams = 64;

// With its headers, this fits one datagram on a tunnelled internet line.
inline constexpr std::size_t kMaxUrgentBytes = 1200;

// Received bytes stay valid while a copy of this is held.
using BufferHold = std::shared_ptr<const void>;

using EdgeSocket = std::uint32_t;
using EdgePeer = std::uint64_t;  // stands for the address and port that a packet came from

// In the network's byte order.
constexpr std::uint32_t host_of(EdgePeer peer) { return static_cast<std::uint32_t>(peer >> 16U); }

struct EdgeBatch {
  const EdgeAddress* to = nullptr;
  Datagrams datagrams;
};

// Where a foreign stream is heard: an address of this node, or a multicast group.
struct EdgePort {
  std::string address;
  std::uint16_t port = 0;
  std::string source;        // of a group: its only sender, or empty for any
  Plane plane = Plane::red;  // on whose interface a group is joined

  auto operator<=>(const EdgePort&) const = default;
};

// The host's own clock, for a process whose plant file says to use it.
struct HostTime {
  bool disciplined = false;
  Nanos offset{0};  // TAI by the host, less this process's oscillator. It changes only when the host steps
};

// The table by which the kernel forwards big flows, if there is one, and the ports by which it can take and
// send them. See base/wire/forwarding_table.h.
struct KernelOffer {
  wire::TableRow* rows = nullptr;
  PortMask in = 0;
  PortMask out = 0;
};

// Calls one step of the machine's on a thread that keeps time to microseconds, and sends what that step
// packs. The step runs only while this is not locked, and soon after each unlock.
class Metronome {
 public:
  using Step = std::function<PlantTime(PlantTime now)>;  // returns when to run next, or PlantTime::max()

  virtual ~Metronome() = default;

  virtual void lock() = 0;
  virtual void unlock() = 0;
  virtual void set_time(LocalTime local, PlantTime plant) = 0;  // two readings of one instant

  virtual PlantTime now() const = 0;

  // For the step, or while locked. As Io::send_edges and Io::edge_unsent.
  virtual void send(std::span<const EdgeBatch> batches) = 0;
  virtual bool unsent(const EdgeAddress& to) const = 0;
};

// What a state machine may ask of its runtime. No call blocks, and every send may be lost.
class Io {
 public:
  virtual ~Io() = default;

  virtual void send_trunk(PortId port, Lane lane, Datagrams datagrams) = 0;

  // Big pictures are moved by jobs, which decide nothing and so may run on other threads. Only a job may call
  // send_big, and it may call nothing else here.
  virtual void send_big(PortId port, Lane lane, std::uint32_t /*stream*/, Datagrams datagrams) {
    send_trunk(port, lane, datagrams);
  }

  // Returns once `job` has run for every number below `count`, in any order.
  virtual void spread(std::size_t count, const std::function<void(std::size_t)>& job) {
    for (std::size_t number = 0; number < count; ++number) job(number);
  }

  // For a job that reads only what on_trunk has just been given, which stays valid for it. It may outlast the
  // call, but on a node has ended before any call other than on_trunk, on_edge and pass_on.
  virtual void hand_off(std::function<void()> job) { std::exchange(job, nullptr)(); }

  // For a router. The kernel heeds the table for this long.
  virtual KernelOffer renew_kernel_forwarding(Nanos /*lease*/) { return {}; }

  // A PTP message. With a nonzero `token`, Machine::on_clock_sent later says when it left.
  virtual void send_clock(PortId port, Bytes message, std::uint32_t token) = 0;

  // A message of any size between a replica and any other process.
  virtual void send_control(ProcessId to, std::string message) = 0;

  // The same for one that may be repeated or overtaken. Within kMaxUrgentBytes, a copy also goes by each
  // plane, where no resend of another message holds it up.
  virtual void send_urgent(ProcessId to, std::string message) { send_control(to, std::move(message)); }

  // What another process's runtime gave to its Detour. The message in it goes to Machine::on_control.
  virtual void on_detoured(ProcessId /*from*/, Delivery /*delivery*/, std::string_view /*bytes*/) {}

  // Plain RTP and RTCP. Port 0 opens a socket that only sends, by the interface of each receiver's plane.
  // Throws if the port cannot be had.
  virtual EdgeSocket open_edge(const std::string& address, std::uint16_t port) = 0;
  virtual EdgeSocket listen_edge(const EdgePort& at) { return open_edge(at.address, at.port); }
  virtual void close_edge(EdgeSocket /*socket*/) {}
  virtual void rejoin_edge(const EdgePort& /*group*/) {}  // tells the network again, and loses no packet
  virtual std::uint16_t edge_port(EdgeSocket /*socket*/) const { return 0; }
  virtual void send_edge(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) = 0;
  virtual void send_edges(EdgeSocket socket, std::span<const EdgeBatch> batches) {
    for (const EdgeBatch& batch : batches) send_edge(socket, *batch.to, batch.datagrams);
  }

  // Whether packets for this receiver have lately failed to leave the host.
  virtual bool edge_unsent(const EdgeAddress& /*to*/) const { return false; }

  // For so many packets a second, from the port of a socket that only sends. Null if there is no thread to be
  // had.
  virtual std::unique_ptr<Metronome> open_metronome(EdgeSocket /*like*/, std::int64_t /*packet_rate*/,
                                                    const Metronome::Step& /*step*/) {
    return nullptr;
  }

  // A socket that is left is read only by read_edge, which calls Machine::on_edge before it returns.
  virtual void leave_edge(EdgeSocket /*socket*/, bool /*left*/) {}
  virtual void read_edge(EdgeSocket /*socket*/) {}

  // A big picture will come to this socket, whose packets may then be delivered between wake-ups.
  virtual void expect_big_edge(EdgeSocket /*socket*/) {}

  // This node's output ring: zeros at first, and as it was left after a restart with the same size.
  virtual MutableBytes map_ring(std::size_t size) = 0;

  // Likewise the ring of one destination that a later edition added. Any thread may call these, and the first
  // call for a destination is the slow one.
  virtual MutableBytes map_added_ring(DestinationId /*destination*/, std::size_t /*size*/) { return {}; }
  virtual void drop_added_ring(DestinationId /*destination*/) {}

  // Moves on to a later edition, which lives until the next. Throws, with nothing changed, if a port cannot
  // be had.
  virtual void take_edition(const Plant& /*plant*/) {}

  // Runs `work` off the machine's thread, in order, and then `done` on it. For disk writes.
  virtual void offload(std::function<void()> work, std::function<void(LocalTime now)> done) = 0;

  // The same for long work of low priority, which keeps no order with what is offloaded.
  virtual void aside(std::function<void()> work, std::function<void(LocalTime now)> done) {
    offload(std::move(work), std::move(done));
  }

  // Starts `work` on another thread, and returns a call that waits for its end. The machine must leave what
  // it touches alone until then, so it makes no difference when the work is done.
  virtual std::function<void()> fork(std::function<void()> work) {
    std::exchange(work, nullptr)();
    return [] {};
  }

  // Runs `task` on the machine's thread, soon. Besides those for added rings, the only call for any thread.
  virtual void post(std::function<void(LocalTime now)> task) = 0;

  virtual std::uint64_t random() = 0;

  // While this is on, the live lane wakes the machine too.
  virtual void listen_for_live(bool /*on*/) {}

  // The most that one neighbour should be sent at once, if its sockets hold as much as this host's.
  virtual std::size_t burst_room() const { return 2 << 20; }

  // How much of this process's CPUs it has lately used, with the plant's others that share them. 0 to 1.
  virtual double cpu_share() const { return 0; }

  // Whether this process's web server has requests that it has yet to read.
  virtual bool holds_requests() const { return false; }

  // The same for the fullest CPU on which the kernel forwards for this process, with that work counted.
  virtual double kernel_share() const { return 0; }

  virtual HostTime host_time() { return {}; }

  // How long the machine has been at work on the call that was given this reading.
  virtual Nanos worked_since(LocalTime /*reading*/) const { return 0ns; }

  // For the test signal generator alone: the true time of a recent reading of the oscillator.
  virtual TrueTime true_time(LocalTime reading) const = 0;

  // The runtime's own counts, such as socket overflows.
  virtual void count(const CounterSink& /*sink*/) const {}
};

// One process's logic, on one thread at a time. At each wake-up the runtime delivers all that is due, then
// polls.
class Machine {
 public:
  virtual ~Machine() = default;

  virtual void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) = 0;

  // Big pictures may be delivered between wake-ups. This call then follows, in place of a poll.
  virtual void pass_on() {}

  // Clock messages and their stamps wake nobody: the stamps keep the timing.
  virtual void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) = 0;
  virtual void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) = 0;

  virtual void on_control(LocalTime /*now*/, ProcessId /*from*/, std::string_view /*message*/) {}
  virtual Detour* detour() { return nullptr; }  // see detour.h

  // Edge packets wait for the next wake-up too.
  virtual void on_edge(LocalTime /*arrived*/, EdgeSocket /*socket*/, Bytes /*packet*/, EdgePeer /*from*/) {}

  // Injected faults that only the machine can act out.
  virtual void on_signal_fault(FlowId /*flow*/, bool /*present*/) {}
  virtual void on_clock_rank_fault(LocalTime /*now*/, std::uint8_t /*priority*/, bool /*insist*/) {}

  // Does what is due, and returns when to wake next at the latest.
  virtual LocalTime poll(LocalTime now) = 0;
};

}  // namespace fabric
