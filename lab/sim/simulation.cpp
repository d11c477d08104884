#include "lab/sim/simulation.h"

#include <cassert>

namespace fabric::lab {

Simulation::Simulation(const Plant& plant, std::uint64_t seed, TrueTime start, StartRole start_role)
    : plant_(plant),
      seed_(seed),
      started_(start),
      now_(start),
      start_role_(std::move(start_role)),
      dice_(seed, plant.processes.size()) {
  add_processes(plant);
}

void Simulation::add_processes(const Plant& edition) {
  while (hosts_.size() < edition.processes.size()) hosts_.emplace_back().plant = &edition;
  wake_ups_.resize(hosts_.size(), TrueTime::max());
}

void Simulation::at(TrueTime time, std::function<void()> task) {
  tasks_.emplace(std::max(time, now_), std::move(task));
}

void Simulation::run_until(TrueTime time) {
  while (true) {
    // A scan beats a heap here: there are few processes, and their times change at every message.
    const auto first = std::ranges::min_element(wake_ups_);
    const TrueTime next_task = tasks_.empty() ? TrueTime::max() : tasks_.begin()->first;
    if (std::min(*first, next_task) > time) break;
    now_ = std::min(*first, next_task);
    if (next_task == now_) {
      tasks_.extract(tasks_.begin()).mapped()();
      continue;
    }
    const auto id = static_cast<ProcessId>(first - wake_ups_.begin());
    hosts_[id].process->wake();
    if (on_output && !(hosts_[id].ring.empty() && hosts_[id].added_rings.empty())) on_output(id);
  }
  now_ = std::max(now_, time);
}

void Simulation::start(ProcessId process) {
  auto& running = hosts_[process].process;
  if (running) return;
  running = std::make_unique<SimulatedProcess>(*this, process, dice_.next());
  for (const Fault& fault : faults_) running->add_fault(fault);
  running->boot();
}

void Simulation::kill(ProcessId process, bool power_loss) {
  Host& host = hosts_[process];
  if (!host.process) return;
  if (!power_loss) host.process->finish_write();
  host.process.reset();
  wake_ups_[process] = TrueTime::max();
  // A wake-up takes no time here, so this stands for dying halfway through its sends.
  for (Host& peer : hosts_) {
    if (peer.process && dice_.chance(0.5)) peer.process->lose_messages_from(process);
  }
  while (!host.requests.empty()) respond(process, host.requests.begin()->first, std::nullopt);
}

void Simulation::set_paused(ProcessId process, bool paused) {
  if (hosts_[process].process) hosts_[process].process->set_paused(paused);
}

void Simulation::inject(const Fault& fault) {
  faults_.push_back(fault);
  for (Host& host : hosts_) {
    if (host.process) host.process->add_fault(fault);
  }
}

void Simulation::request(ProcessId to, web::Request request, OnResponse done) {
  const std::uint64_t id = ++requests_;
  hosts_[to].requests.emplace(id, std::move(done));
  SimulatedProcess* server = process(to);
  if (server == nullptr) return respond(to, id, std::nullopt);
  request.peer = "127.0.0.1";
  server->post([this, to, id, server, request = std::move(request)](LocalTime) mutable {
    server->web()(std::move(request),
                  [this, to, id](const std::function<web::Response()>& build) { respond(to, id, build()); });
  });
}

void Simulation::respond(ProcessId process, std::uint64_t request, std::optional<web::Response> response) {
  auto waiting = hosts_[process].requests.extract(request);
  if (waiting.empty()) return;
  at(now_, [done = std::move(waiting.mapped()), response = std::move(response)]() mutable {
    done(std::move(response));
  });
}

MutableBytes Simulation::map_added_ring(ProcessId node, DestinationId destination, std::size_t size) {
  const auto [ring, fresh] = hosts_[node].added_rings.try_emplace(destination, size);
  if (fresh && on_added_ring) on_added_ring(destination, ring->second);
  return ring->second;
}

MutableBytes Simulation::map_ring(ProcessId node, std::size_t size) {
  auto& ring = hosts_[node].ring;
  if (ring.empty()) {
    ring.resize(size);
    if (on_ring) on_ring(node, ring);
  }
  assert(ring.size() == size);
  return ring;
}

}  // namespace fabric::lab
