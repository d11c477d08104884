// A whole plant in seeded virtual time, on one thread. The same seed and calls replay exactly.
#pragma once

#include <map>

#include "lab/sim/cpus.h"
#include "lab/sim/network.h"
#include "lab/sim/process.h"
#include "lab/sim/weather.h"
#include "lab/sim/work_done.h"
#include "registry/log/memory_storage.h"

namespace fabric::lab {

// Given nothing if the process is dead, or dies before it answers.
using OnResponse = std::function<void(std::optional<web::Response>)>;

class Federation;

struct HandOvers {
  std::size_t done = 0;
  std::size_t failed = 0;
};

class Simulation {
 public:
  using StartRole = std::function<RunningRole(const Plant&, ProcessId, Io&, LocalTime, const RoleOptions&)>;

  // No process runs until it is started.
  Simulation(const Plant& plant, std::uint64_t seed, TrueTime start, StartRole start_role);

  TrueTime now() const { return now_; }
  void at(TrueTime time, std::function<void()> task);
  void run_until(TrueTime time);

  // For a region, which its federation runs in step with the others.
  Federation* federation = nullptr;
  TrueTime next_event() const;
  void skip_to(TrueTime time) { now_ = std::max(now_, time); }  // no later than that

  // Makes room for the processes that a later edition adds, which start with it. The others go on starting
  // with the edition that they first had, like hosts that keep nothing but their old file. It must outlive
  // this.
  void add_processes(const Plant& edition);

  void start(ProcessId process);
  void kill(ProcessId process, bool power_loss);
  void set_paused(ProcessId process, bool paused);
  void inject(const Fault& fault);
  void begin(const Weather& weather);
  void request(ProcessId to, web::Request request, OnResponse done);
  std::string& round_trips(ProcessId process) { return hosts_[process].round_trips; }  // its file
  std::string& aired(ProcessId process) { return hosts_[process].aired; }              // likewise
  log::MemoryStorage& disk(ProcessId process) { return hosts_[process].disk; }

  // With no process running, before they start with a file whose rings have other sizes.
  void forget_rings() {
    for (Host& host : hosts_) host.ring.clear();
  }

  // From now on each process keeps its latest edition on disk, and starts again on that, as a real one does.
  void keep_editions() { keeps_editions_ = true; }

  // From now on routers may leave big flows to their kernels.
  void forward_in_kernels() { forwards_in_kernels_ = true; }
  bool forwards_in_kernels() const { return forwards_in_kernels_; }

  // From now on work takes time (costs.h), on a CPU of the process's own unless it is squeezed.
  void charge_for_work() { work_costs_time_ = true; }
  bool work_costs_time() const { return work_costs_time_; }
  Nanos work_done() const { return work_done_; }
  WorkDone& counted() { return counted_; }

  std::function<void(ProcessId node, Bytes ring)> on_ring;  // when it is first mapped
  std::function<void(DestinationId, ProcessId, Bytes ring)> on_added_ring;
  std::function<void(ProcessId node)> on_output;  // after each wake-up of a process with a ring

  HandOvers hand_overs;

  // Told of each wait or stretch of work that is far longer than a timer's lateness.
  std::function<void(ProcessId, TrueTime from, TrueTime until)> on_held_up;

  // For the processes.
  const Plant& plant() const { return plant_; }
  const Plant& plant_of(ProcessId process) const { return *hosts_[process].plant; }
  bool is_replica(ProcessId id) const { return plant_of(id).processes[id].role == Role::registry; }
  editions::Hooks hooks_of(ProcessId process);
  std::uint64_t seed() const { return seed_; }
  TrueTime started() const { return started_; }
  const StartRole& start_role() const { return start_role_; }
  SimulatedProcess* process(ProcessId process) {  // null if dead
    return process < hosts_.size() ? hosts_[process].process.get() : nullptr;
  }
  NetworkWeather& network() { return network_; }
  void wake_at(ProcessId process, TrueTime time);
  SimulatedProcess* process_named(const std::string& name);  // likewise
  std::size_t process_count() const { return hosts_.size(); }
  double slowness(ProcessId process) const { return hosts_[process].slowness; }
  Nanos stretched(ProcessId process, Nanos cost) const;
  double cpu_share(ProcessId process) const;
  TrueTime work(ProcessId process, Nanos cost);  // returns when it is done
  MutableBytes map_ring(ProcessId node, std::size_t size);
  MutableBytes map_added_ring(ProcessId node, DestinationId destination, std::size_t size);

 private:
  // What outlives a process.
  std::shared_ptr<const Plant> as_replicas_have_it(const Plant& edition) const;

  struct Host {
    std::shared_ptr<const Plant> stored;  // an added replica's first edition, or the one last kept
    const Plant* plant = nullptr;
    log::MemoryStorage disk;
    std::string round_trips;
    std::string aired;
    std::map<DestinationId, std::vector<std::uint8_t>> added_rings;
    std::vector<std::uint8_t> ring;
    std::map<std::uint64_t, OnResponse> requests;
    std::unique_ptr<SimulatedProcess> process;
    double slowness = 1;
    std::vector<std::shared_ptr<Cpus>> squeezes;  // under way, of which the latest holds
    std::shared_ptr<Cpus> cpus;                   // if it shares them
    bool in_line = false;                         // for one of them
  };

  void run(ProcessId process);
  void leave_line(ProcessId process);
  void call_next(const Cpus& cpus);
  void follow_squeezes(ProcessId process);
  void stall_later(const std::vector<ProcessId>& set, const Stalls& stalls, TrueTime from, TrueTime until);
  void slow_down(const std::vector<ProcessId>& targets, double factor);
  void replay_cpu(const std::shared_ptr<const HostReplay>& host, std::size_t cpu);
  void respond(ProcessId process, std::uint64_t request, std::optional<web::Response> response);

  const Plant& plant_;
  std::uint64_t seed_;
  TrueTime started_;
  TrueTime now_;
  StartRole start_role_;
  Dice dice_;
  Dice weather_dice_;
  NetworkWeather network_;
  bool keeps_editions_ = false;
  bool forwards_in_kernels_ = false;
  bool work_costs_time_ = false;
  Nanos work_done_{0};
  WorkDone counted_;
  std::uint64_t requests_ = 0;
  std::vector<Fault> faults_;
  std::vector<TrueTime> wake_ups_;
  std::multimap<TrueTime, std::function<void()>> tasks_;
  std::deque<Host> hosts_;
};

}  // namespace fabric::lab
