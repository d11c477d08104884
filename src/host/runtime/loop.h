// The real Io, and the loop that drives one machine with it.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/io/lending_mutex.h"
#include "host/runtime/control_detour.h"
#include "host/runtime/control_inbox.h"
#include "host/runtime/control_network.h"
#include "host/runtime/edges.h"
#include "host/runtime/host_clock.h"
#include "host/runtime/host_network.h"
#include "host/runtime/kernel_forwarding.h"
#include "host/runtime/links.h"
#include "host/runtime/lull.h"
#include "host/runtime/mapping.h"
#include "host/runtime/metronomes.h"
#include "host/runtime/occupancy.h"
#include "host/runtime/pin.h"
#include "host/runtime/precedence.h"
#include "host/runtime/shards.h"
#include "host/runtime/sleeper.h"
#include "host/runtime/standby_thread.h"
#include "host/runtime/tenure.h"
#include "host/runtime/worker.h"
#include "host/security/credentials.h"

namespace fabric::runtime {

struct LoopOptions {
  std::filesystem::path dir;
  std::uint16_t base_port = 0;
  std::uint64_t seed = 0;
  TrueTime plant_start;
  std::optional<security::Credentials> credentials;
  std::optional<int>
      disk_cpu;  // the kernel ends a write on the CPU that began it, and media would starve that
  bool shared_memory = false;                     // for links within the host
  bool kernel_forwarding = false;                 // for a router's big flows, where the host allows it
  std::optional<pb::HostIdentity> identity = {};  // of a host that dials
  std::vector<LinkId> udp_links = {};             // which use no shared memory
};

// The machine's thread sleeps in one call, on the urgent sockets and the mailbox. Everything else is
// collected at each wake-up. The machine must be destroyed after `run` returns and before the loop is.
class Loop final : public Io, public TrunkRooms {
 public:
  // Opens the process's ports, but for HTTP. Throws if one cannot be had.
  Loop(const Plant& plant, ProcessId self, const LoopOptions& options);

  LocalTime now() const;

  // A pinned thread has a standby thread, so the machine may be run by either, one at a time.
  void run(Machine& machine, const std::optional<Pin>& pin = {});

  // For any thread.
  void stop();
  bool disk_full() const { return disk_full_; }  // for work given to `offload`

  // For a hand-over, in loop_hand_over.cpp. A loop that is made off air rehearses until it is put on air.
  void rehearse(Machine& machine);
  void interpose(std::shared_ptr<Machine> front);  // from the next turn
  void set_on_air(bool on);
  void stop_dialling() { network_.set_dialling(false); }
  void drop_stand_ins();  // for any thread
  std::string write_hand_over();
  std::string inherit(const std::string& handed);  // returns why it cannot, or nothing
  const Edges& edges() const { return edges_; }

  FaultInjector& faults() { return faults_; }
  Lines& lines() { return links_.lines(); }

  TrunkRoom lend_room(PortId port, Lane lane) override;
  void send_trunk(PortId port, Lane lane, Datagrams datagrams) override;
  void send_big(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams) override {
    shards_.send(port, lane, stream, datagrams);
  }
  void spread(std::size_t count, const std::function<void(std::size_t)>& job) override {
    shards_.spread(count, job);
  }
  void expect_big_pictures() {  // before run(), so that the first of them finds all in place
    shards_.open();
    watch_sockets();
  }
  void hand_off(std::function<void()> job) override { shards_.hand_off(std::move(job)); }
  KernelOffer renew_kernel_forwarding(Nanos lease) override {
    return kernel_ ? kernel_->renew(lease) : KernelOffer{};
  }
  void send_clock(PortId port, Bytes message, std::uint32_t token) override;
  void send_control(ProcessId to, std::string message) override;
  void send_urgent(ProcessId to, std::string message) override;
  void on_detoured(ProcessId from, Delivery delivery, std::string_view bytes) override;
  EdgeSocket open_edge(const std::string& address, std::uint16_t port) override;
  EdgeSocket listen_edge(const EdgePort& at) override { return edges_.listen(at); }
  void close_edge(EdgeSocket socket) override;
  void rejoin_edge(const EdgePort& group) override { edges_.rejoin(group); }
  std::uint16_t edge_port(EdgeSocket socket) const override { return edges_.port(socket); }
  void send_edge(EdgeSocket socket, const EdgeAddress& to, Datagrams datagrams) override;
  void send_edges(EdgeSocket socket, std::span<const EdgeBatch> batches) override {
    edges_.send(socket, batches);
  }
  bool edge_unsent(const EdgeAddress& to) const override { return edges_.unsent(to); }
  std::unique_ptr<Metronome> open_metronome(EdgeSocket like, std::int64_t packet_rate,
                                            const Metronome::Step& step) override {
    return metronomes_.open(edges_, like, packet_rate, step);
  }
  void leave_edge(EdgeSocket socket, bool left) override { edges_.leave(socket, left); }
  void expect_big_edge(EdgeSocket socket) override;
  void read_edge(EdgeSocket socket) override { edges_.drain(socket, oscillator_, *machine_); }
  MutableBytes map_ring(std::size_t size) override;
  MutableBytes map_added_ring(DestinationId destination, std::size_t size) override;
  void drop_added_ring(DestinationId destination) override;
  void take_edition(const Plant& plant) override;
  void aside(std::function<void()> work, std::function<void(LocalTime now)> done) override;
  void offload(std::function<void()> work, std::function<void(LocalTime now)> done) override;
  std::function<void()> fork(std::function<void()> work) override;
  void post(std::function<void(LocalTime now)> task) override;
  std::uint64_t random() override;
  void listen_for_live(bool on) override { links_.listen_for_live(on); }
  std::size_t burst_room() const override { return links_.burst_room(); }
  double cpu_share() const override;
  double kernel_share() const override { return kernel_ ? kernel_->share() : 0; }
  bool holds_requests() const override { return holds_requests_ && holds_requests_(); }
  void set_holds_requests(std::function<bool()> ask) { holds_requests_ = std::move(ask); }  // before run()
  HostTime host_time() override;
  Nanos worked_since(LocalTime reading) const override { return std::max(now() - reading, 0ns); }
  TrueTime true_time(LocalTime reading) const override;
  void count(const CounterSink& sink) const override;

 private:
  // All that the machine's thread uses between its turns, when the standby thread may be taking one.
  struct Sleep {
    TrueTime until;
    bool hears_links = false;
    bool called = false;  // a neighbour on this host may have come or gone
    double cpu_share = 0;
  };

  TrueTime step(Machine& role, bool urgent);
  void plan_sleep(TrueTime wanted, Sleep& plan);
  bool sleep(Sleep& plan);
  void watch_sockets();
  void tend_sockets(TrueTime now);
  void follow_interfaces(const InterfaceNumbers& numbers);
  void reopen_sockets(std::optional<Plane> plane);
  void post_load(TrueTime now);
  MutableBytes open_ring_named(const std::string& name, std::size_t size, std::unique_ptr<Mapping>& ring);

  ProcessId self_;
  std::size_t process_count_;
  const Process process_;  // as it started
  std::uint16_t base_port_;
  std::optional<int> disk_cpu_;
  std::filesystem::path dir_;
  PortLayout layout_;
  Oscillator oscillator_;
  HostClock host_clock_;
  FaultInjector faults_;
  Mailbox mailbox_;
  std::optional<InterfaceNumbers> interfaces_ = interface_numbers(process_);  // that its sockets are on
  bool inherited_ =
      !tenure::on_air();  // its sockets, which may be on earlier ones until they have been checked
  Links links_;
  std::optional<KernelForwarding> kernel_;
  Footing footing_;
  Shards shards_;
  Edges edges_;
  Metronomes metronomes_;
  BufferWatch buffers_;
  TrueTime tend_at_;
  ControlInbox inbox_;
  ControlDetour detour_;
  ControlNetwork network_;
  std::unique_ptr<Mapping> ring_;
  LendingMutex added_rings_mutex_;
  std::map<DestinationId, std::unique_ptr<Mapping>> added_rings_;
  std::atomic<bool> rehearsing_ = !tenure::on_air();
  std::map<std::string, std::unique_ptr<Mapping>> stand_ins_;  // for the rings, meanwhile
  std::shared_ptr<Machine> front_;
  std::function<bool()> holds_requests_;
  std::optional<Worker> disk_;
  std::optional<Worker> aside_;
  std::optional<Worker> forked_;
  std::atomic<bool> disk_full_ = false;
  Sleeper sleeper_;
  Lull lull_;
  Dice dice_;
  Occupancy occupancy_;
  bool real_time_ = sched_getscheduler(0) == SCHED_RR;
  Machine* machine_ = nullptr;  // while it runs
  std::atomic<bool> running_ = true;
  std::optional<Pin> pin_;
  std::optional<Precedence> precedence_;  // for a replica in real time
  TrueTime slept_;
  std::optional<StandbyThread> standby_thread_;
  std::uint64_t wake_ups_ = 0;
};

}  // namespace fabric::runtime
