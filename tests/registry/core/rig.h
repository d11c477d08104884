// A small plant in virtual time, whose replicas and nodes a test can call and whose messages it can tamper
// with.
#pragma once

#include "app/roles/node_role.h"
#include "app/roles/replica_role.h"
#include "lab/sim/process.h"
#include "lab/sim/simulation.h"
#include "plant/load.h"

namespace fabric::test {

using Answer = std::shared_ptr<const SalvoResult>;

inline constexpr std::string_view kHall = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  formats.wide = { width = 64, height = 18 }
  formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
  defaults.source = { video = "small", audio = "mono", node = "in" }
  defaults.destination = { video = "small", audio = "mono", link_offset = "40ms" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "hub" }]
  node = [{ name = "{in,out1,out2}" }]
  link = [{ a = "{reg1,reg2,reg3,in,out1}", b = "hub", plane = "red", delay = "1ms" },
          { a = "out2", b = "hub", plane = "red", capacity = "4Mbit/s" }]
)";

inline constexpr std::string_view kCameras = R"(
  source = [{ name = "cam{1..4}" }, { name = "wide", video = "wide" }]
  destination = [{ name = "mon{1..4}", node = "out1", route = "cam1" }, { name = "far{1..4}", node = "out2", route = "cam1" }]
)";

inline bool is_of_arming(std::string_view control) {
  Pooled<pb::Control> message;
  return message.parse(control) && (message->has_hint() || message->has_ready());
}

class Rig {
  std::map<ProcessId, std::shared_ptr<const Plant>> others_kept_;  // first, to outlive the processes

 public:
  explicit Rig(std::string_view ends = kCameras, std::string_view hall = kHall)
      : plant(parse_plant(std::string(hall) + std::string(ends))),
        sim(plant, 1, TrueTime{1'800'000'000s}, std::bind_front(&Rig::start_tapped, this)),
        running_(plant.processes.size()) {}

  const Plant plant;
  lab::Simulation sim;

  // Sees each control message as it arrives, and drops it by returning false.
  std::function<bool(ProcessId from, ProcessId to, std::string_view message)> tap;

  std::map<ProcessId, const Plant*> other_files;  // which those processes start with, in place of `plant`
  bool keeps_as_run = false;  // through a replica's restart, if it is set before its start

  void start(Nanos settle = 3s) {
    for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.start(id);
    run(settle);
  }
  void run(Nanos time) { sim.run_until(sim.now() + time); }

  ProcessId process(const std::string& name) const { return plant.process_ids.at(name); }
  Registry& registry(ProcessId id) { return static_cast<ReplicaRole*>(running_[id].role)->registry(); }
  registry::Annex& annex(ProcessId id) { return static_cast<ReplicaRole*>(running_[id].role)->registrar(); }
  Agent& agent(ProcessId id) { return static_cast<NodeRole*>(running_[id].role)->agent(); }
  ProcessId leader() { return plant.replicas[registry(plant.replicas.back()).log().leader().value_or(0)]; }
  ProcessId follower() { return plant.replicas[leader() == plant.replicas[0] ? 1 : 0]; }
  FrameNumber frame_in(Nanos time) const {
    return frame_at(PlantTime{sim.now().time_since_epoch()} + time, plant.house_rate);
  }

  void on(ProcessId id, std::function<void(LocalTime)> task) { running_[id].io->post(std::move(task)); }

  void deliver(ProcessId from, ProcessId to, const std::string& message) {
    on(to, [=, this](LocalTime now) { running_[to].role->on_control(now, from, message); });
  }

  // To any node that listens on that port.
  void send_rtp(std::uint16_t port, const std::vector<std::uint8_t>& packet, EdgePeer from = {}) {
    for (ProcessId id = 0; id < running_.size(); ++id) {
      if (sim.process(id) == nullptr || !sim.process(id)->listening_on().contains(port)) continue;
      on(id, [=, this, socket = sim.process(id)->listening_on().at(port)](LocalTime now) {
        running_[id].role->on_edge(now, socket, packet, from);
      });
    }
  }

  // Runs the plant until `call(now, done)`, made on that process, has called back.
  template <class Result, class Call>
  std::shared_ptr<const Result> ask(ProcessId id, Call call) {
    const auto result = std::make_shared<std::shared_ptr<const Result>>();
    on(id, [=](LocalTime now) {
      call(now, [=](std::shared_ptr<const Result> got) { *result = std::move(got); });
    });
    for (const TrueTime end = sim.now() + 3s; !*result;) {
      if (sim.now() > end) throw std::runtime_error("no answer in three seconds");
      run(100us);
    }
    return *result;
  }

  Answer submit(ProcessId via, const SalvoRequest& request) {
    return ask<SalvoResult>(via, [=, this](LocalTime now, const SalvoCallback& done) {
      plant.processes[via].role == Role::node ? agent(via).submit(now, request, done)
                                              : registry(via).submit(now, request, done);
    });
  }
  Answer submit(const SalvoRequest& request) { return submit(follower(), request); }
  Answer lookup(const std::string& id) {
    return ask<SalvoResult>(
        follower(), [=, this](LocalTime now, auto done) { registry(follower()).lookup(now, id, done); });
  }
  Answer cancel(const std::string& id) {
    return ask<SalvoResult>(follower(), [=, this](LocalTime now, auto done) {
      registry(follower()).cancel(now, id, "ada", done);
    });
  }
  std::shared_ptr<const StatusSnapshot> status(ProcessId via) {
    return ask<StatusSnapshot>(via,
                               [=, this](LocalTime now, auto done) { registry(via).read_status(now, done); });
  }

  RouteRequest route(const std::string& destination, const std::string& source) const {
    return {plant.destination_ids.at(destination), plant.sources[plant.source_ids.at(source)].flows};
  }

  // The sources on a destination's levels, such as "cam1 cam2".
  std::string playing(const std::string& destination) {
    const DestinationId id = plant.destination_ids.at(destination);
    const Route* route = agent(plant.destinations[id].node).active(id);
    std::string names;
    for (FlowId flow : route != nullptr ? *route : Route{}) {
      names += (names.empty() ? "" : " ") + (flow == kNoFlow ? "-" : plant.source_of(flow).name);
    }
    return names;
  }

  std::uint64_t counter(ProcessId id, std::string_view name) {
    std::uint64_t found = 0;
    running_[id].role->count(
        [&](std::string_view each, std::uint64_t count) { found += each == name ? count : 0; });
    return found;
  }

 private:
  struct Running {
    Station* role = nullptr;
    Io* io = nullptr;
  };

  struct Tapped final : Machine {
    Tapped(Rig& rig, ProcessId self, std::unique_ptr<Machine> role)
        : rig(rig), self(self), role(std::move(role)) {}

    void on_control(LocalTime now, ProcessId from, std::string_view message) override {
      if (!rig.tap || rig.tap(from, self, message)) role->on_control(now, from, message);
    }
    void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override {
      role->on_trunk(now, port, datagrams, hold);
    }
    void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) override {
      role->on_clock(now, port, message, arrived);
    }
    void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override {
      role->on_clock_sent(port, token, left);
    }
    void on_signal_fault(FlowId flow, bool present) override { role->on_signal_fault(flow, present); }
    LocalTime poll(LocalTime now) override { return role->poll(now); }

    // Only a venue needs it. Other tests decide by `tap` which copies of a message there are.
    Detour* detour() override {
      return std::ranges::any_of(rig.plant.processes, &Process::dials) ? role->detour() : nullptr;
    }

    Rig& rig;
    ProcessId self;
    std::unique_ptr<Machine> role;
  };

  RunningRole start_tapped(const Plant& of, ProcessId self, Io& io, LocalTime now, RoleOptions options) {
    if (keeps_as_run)
      options.as_run.storage = as_run_disks_.try_emplace(self, options.as_run.storage).first->second;
    const bool differs = other_files.contains(self);
    if (differs) others_kept_[self] = lab::needed_by(self, *other_files.at(self));
    RunningRole started = start_role(differs ? *others_kept_[self] : of, self, io, now, options);
    running_[self] = {static_cast<Station*>(started.machine.get()), &io};
    started.machine = std::make_unique<Tapped>(*this, self, std::move(started.machine));
    return started;
  }

  std::vector<Running> running_;
  std::map<ProcessId, std::shared_ptr<as_run::Storage>> as_run_disks_;
};

}  // namespace fabric::test
