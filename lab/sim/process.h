// One run of one simulated process, from its start to its death.
#pragma once

#include <deque>

#include "app/roles/hand_over.h"
#include "app/roles/roles.h"
#include "host/faults/injector.h"
#include "host/oscillator/oscillator.h"
#include "lab/sim/inbox.h"
#include "lab/sim/kernel.h"

namespace fabric::lab {

class Simulation;

// As much of the plant as a real process keeps.
std::shared_ptr<const Plant> needed_by(ProcessId self, const Plant& whole);

class SimulatedProcess final : public Io {
 public:
  SimulatedProcess(Simulation& world, ProcessId self, std::uint64_t seed);

  void boot();
  void start_successor(std::optional<Nanos> life);  // in succession.cpp
  void add_fault(const Fault& fault);
  void set_paused(bool paused);
  void stall_until(TrueTime time);
  void finish_write();  // a killed process's write still reaches the disk
  // The number of its last message that a replica gets, if the processes in `loses` get no more.
  std::uint64_t last_to_reach_a_replica(const std::vector<bool>& loses) const;
  void lose_messages_from(ProcessId sender, std::uint64_t surely_left);
  void hear_hang_up(ProcessId peer);
  void wake();
  void schedule();
  void charge(Nanos cost);  // for the work of this wake-up, if work costs time

  // The other end of a tie line, by name, since each region has ids of its own.
  struct FarEnd {
    std::uint16_t region = 0;
    std::string name;
  };
  const std::map<PortId, FarEnd>& far_ends() const { return far_ends_; }
  const std::string& name() const { return first_->processes[self_].name; }

  std::shared_ptr<const Plant> edition() const;
  const std::map<std::uint16_t, EdgeSocket>& listening_on() const { return listening_on_; }  // by port
  const web::Handler& web() const { return role_.web; }
  FaultInjector& faults() { return faults_; }

  void send_trunk(PortId port, Lane lane, Datagrams datagrams) override;
  KernelOffer renew_kernel_forwarding(Nanos lease) override;
  void send_clock(PortId port, Bytes message, std::uint32_t token) override;
  void send_control(ProcessId to, std::string message) override;
  void send_urgent(ProcessId to, std::string message) override;
  void on_detoured(ProcessId from, Delivery delivery, std::string_view bytes) override;
  EdgeSocket open_edge(const std::string& /*address*/, std::uint16_t /*port*/) override { return edges_++; }
  EdgeSocket listen_edge(const EdgePort& at) override { return listening_on_[at.port] = edges_++; }
  void close_edge(EdgeSocket socket) override {
    std::erase_if(listening_on_, [&](const auto& each) { return each.second == socket; });
  }
  void send_edge(EdgeSocket /*socket*/, const EdgeAddress& /*to*/, Datagrams /*datagrams*/) override {}
  MutableBytes map_ring(std::size_t size) override;
  MutableBytes map_added_ring(DestinationId destination, std::size_t size) override;
  void take_edition(const Plant& plant) override;
  void offload(std::function<void()> work, std::function<void(LocalTime)> done) override;
  void post(std::function<void(LocalTime)> task) override;
  std::uint64_t random() override { return dice_.next(); }
  void listen_for_live(bool on) override { listening_ = on_air_ ? on : listening_; }
  double cpu_share() const override;
  HostTime host_time() override;
  Nanos worked_since(LocalTime reading) const override;
  TrueTime true_time(LocalTime reading) const override { return oscillator_.when(reading); }

 private:
  struct Job {
    TrueTime due;
    std::function<void()> work;
    std::function<void(LocalTime)> done;
  };

  struct Departure {
    PortId port = 0;
    std::uint32_t token = 0;
    TrueTime at;
  };

  struct Sent {
    std::uint64_t number = 0;
    ProcessId to = 0;
    TrueTime arrives;
  };

  // Both nodes of a hand-over share this runtime, which is off air while it runs the one that is.
  struct Succession {
    std::vector<std::uint8_t> relay;
    RunningRole other;  // the successor, and afterwards the node that it replaced
    std::optional<Predecessor> predecessor;
    std::optional<Successor> successor;
    std::deque<std::vector<std::uint8_t>> stand_ins;  // for the rings
    TrueTime killed_at = TrueTime::max();
    bool passed = false;
    bool over = false;
  };

  RunningRole start_role(const Plant& plant, LocalTime now);
  Machine& machine();
  Detour* detour() { return role_.machine ? machine().detour() : nullptr; }
  void run_successor(TrueTime now);
  void note_far_ends(const Plant& plant);
  std::pair<SimulatedProcess*, PortId> far_end(PortId port) const;  // null if there is nothing to hear
  void transmit(TrueTime sent, PortId port, Lane lane, Datagrams datagrams);
  void receive_by_kernel(Arrival arrival);
  void receive(Arrival arrival, bool wakes);
  void deliver(const Arrival& arrival, LocalTime now);
  void run_job();
  void take_in(TrueTime now);
  void poll(TrueTime now);
  TrueTime working_time() const;
  Nanos stamp_noise();

  Simulation& world_;
  ProcessId self_;
  std::shared_ptr<const Plant> first_;
  std::vector<Port> ports_;
  std::map<PortId, FarEnd> far_ends_;
  Dice dice_;
  Oscillator oscillator_;
  FaultInjector faults_;
  std::optional<SimulatedKernel> kernel_;

  bool paused_ = false;
  bool taken_in_ = false;              // and it polls once that work is done
  TrueTime held_until_;                // by its work, or a stall
  TrueTime wanted_ = TrueTime::max();  // since when it has had work, or when it next will
  Nanos spent_{0};                     // in this wake-up
  bool relays_;
  bool captures_;
  TrueTime timer_;
  EdgeSocket edges_ = 0;
  std::map<std::uint16_t, EdgeSocket> listening_on_;
  std::array<TrueTime, kMaxPorts> last_clock_arrival_{};
  std::map<ProcessId, TrueTime> last_control_arrival_;  // by sender
  std::vector<Departure> departures_;                   // clock messages of this wake-up
  std::uint64_t controls_sent_ = 0;
  std::deque<Sent> to_replicas_;  // from the last that has arrived
  Inbox quiet_;
  Inbox live_;
  Inbox waking_;
  TrunkRoom trunk_room_;
  bool listening_ = false;

  std::shared_ptr<void> life_ = std::make_shared<bool>();  // for what may outlast it
  bool on_air_ = true;
  std::deque<Succession> successions_;  // all but the last are over

  RunningRole role_;  // before the tasks, which may refer to it and so must go first
  std::deque<Job> jobs_;
  std::deque<std::function<void(LocalTime)>> posted_;
};

}  // namespace fabric::lab
