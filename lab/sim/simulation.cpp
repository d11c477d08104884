#include "lab/sim/simulation.h"

#include <cassert>

#include "lab/sim/costs.h"
#include "plant/record.h"

namespace fabric::lab {

Simulation::Simulation(const Plant& plant, std::uint64_t seed, TrueTime start, StartRole start_role)
    : plant_(plant),
      seed_(seed),
      started_(start),
      now_(start),
      start_role_(std::move(start_role)),
      dice_(seed, plant.processes.size()),
      weather_dice_(~seed),
      network_(seed) {
  add_processes(plant);
}

// As --join fetches it. A replica needs the very record that the log holds, with the time of its making.
std::shared_ptr<const Plant> Simulation::as_replicas_have_it(const Plant& edition) const {
  for (const ProcessId id : edition.replicas) {
    if (id >= hosts_.size() || !hosts_[id].process) continue;
    if (auto running = hosts_[id].process->edition(); running->edition.digests == edition.edition.digests)
      return running;
  }
  return nullptr;
}

SimulatedProcess* Simulation::process_named(const std::string& name) {
  if (const auto* first = plant_.process_ids.find(name);
      first != plant_.process_ids.end() && process(first->second))
    return process(first->second);
  for (ProcessId id = plant_.processes.size(); id < hosts_.size(); ++id) {
    if (process(id) != nullptr && process(id)->name() == name) return process(id);
  }
  return nullptr;
}

void Simulation::add_processes(const Plant& edition) {
  const std::shared_ptr<const Plant> stored = as_replicas_have_it(edition);
  while (hosts_.size() < edition.processes.size()) {
    const bool joins = stored && edition.processes[hosts_.size()].role == Role::registry;
    Host& host = hosts_.emplace_back();
    if (joins) host.stored = stored;
    host.plant = joins ? stored.get() : &edition;
  }
  wake_ups_.resize(hosts_.size(), TrueTime::max());
}

editions::Hooks Simulation::hooks_of(ProcessId process) {
  editions::Hooks hooks{.finish = [process](Plant& next) { keep_what_is_needed(next, process); }};
  if (!keeps_editions_) return hooks;
  hooks.keep = [&host = hosts_[process], process](const Plant& next) {
    if (next.processes[process].removed) return;
    host.stored = read_record(next.edition.record, next.edition.seed);
    host.plant = host.stored.get();
  };
  return hooks;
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
    run(static_cast<ProcessId>(first - wake_ups_.begin()));
  }
  now_ = std::max(now_, time);
}

TrueTime Simulation::next_event() const {
  return std::min(std::ranges::min(wake_ups_), tasks_.empty() ? TrueTime::max() : tasks_.begin()->first);
}

void Simulation::run(ProcessId process) {
  Host& host = hosts_[process];
  host.in_line = host.cpus && !host.cpus->take(process, now_);
  if (host.in_line) {
    wake_ups_[process] = TrueTime::max();
    return call_next(*host.cpus);
  }
  host.process->wake();
  if (on_output && !(host.ring.empty() && host.added_rings.empty())) on_output(process);
}

void Simulation::wake_at(ProcessId process, TrueTime time) {
  if (hosts_[process].in_line && time <= now_) return;
  leave_line(process);
  wake_ups_[process] = time;
}

void Simulation::leave_line(ProcessId process) {
  Host& host = hosts_[process];
  if (!std::exchange(host.in_line, false)) return;
  host.cpus->leave(process);
  call_next(*host.cpus);
}

void Simulation::call_next(const Cpus& cpus) {
  if (const auto next = cpus.first()) wake_ups_[*next] = std::max(now_, cpus.next_free());
}

Nanos Simulation::stretched(ProcessId process, Nanos cost) const {
  return hosts_[process].cpus ? hosts_[process].cpus->stretched(cost) : cost;
}

double Simulation::cpu_share(ProcessId process) const {
  return hosts_[process].cpus ? hosts_[process].cpus->share(now_) : 0;
}

TrueTime Simulation::work(ProcessId process, Nanos cost) {
  work_done_ += cost;
  Cpus* cpus = hosts_[process].cpus.get();
  if (cpus == nullptr) return now_ + cost;
  const TrueTime done = cpus->work(now_, cost);
  call_next(*cpus);
  return done;
}

void Simulation::begin(const Weather& weather) {
  if (const auto* stalls = std::get_if<Stalls>(&weather.trouble)) {
    for (const auto& set : stalled_sets(weather)) stall_later(set, *stalls, now_, weather.until);
    return;
  }
  if (const auto* wan = std::get_if<Wan>(&weather.trouble)) return network_.add(*wan, weather.until);
  if (const auto* stalls = std::get_if<HostStalls>(&weather.trouble)) {
    for (const auto& host : stalls->draw(weather_dice_, now_, weather.until)) {
      network_.add(host);
      for (std::size_t cpu = 0; cpu < host->trace->cpus.size(); ++cpu) replay_cpu(host, cpu);
    }
    slow_down(weather.targets, stalls->slowness);
    at(weather.until,
       [this, targets = weather.targets, factor = stalls->slowness] { slow_down(targets, 1 / factor); });
    return;
  }
  std::vector<ProcessId> targets = weather.targets;
  std::erase_if(targets, [&](ProcessId id) { return id >= hosts_.size(); });
  const auto cpus = std::make_shared<Cpus>(std::get<Squeeze>(weather.trouble).cpus);
  for (const ProcessId id : targets) {
    hosts_[id].squeezes.push_back(cpus);
    follow_squeezes(id);
  }
  at(weather.until, [this, targets, cpus] {
    for (const ProcessId id : targets) {
      std::erase(hosts_[id].squeezes, cpus);
      follow_squeezes(id);
    }
  });
}

void Simulation::follow_squeezes(ProcessId process) {
  Host& host = hosts_[process];
  leave_line(process);
  host.cpus = host.squeezes.empty() ? nullptr : host.squeezes.back();
  if (host.process) host.process->schedule();
}

void Simulation::stall_later(const std::vector<ProcessId>& set, const Stalls& stalls, TrueTime from,
                             TrueTime until) {
  const TrueTime start = from + stalls.draw_gap(weather_dice_);
  if (start >= until) return;
  at(start, [=, this] {
    const TrueTime end = now_ + stalls.draw_length(weather_dice_);
    for (const ProcessId id : set) {
      if (SimulatedProcess* running = process(id)) running->stall_until(end);
    }
    stall_later(set, stalls, end, until);
  });
}

void Simulation::slow_down(const std::vector<ProcessId>& targets, double factor) {
  for (const ProcessId id : targets) {
    if (id < hosts_.size()) hosts_[id].slowness = std::max(hosts_[id].slowness * factor, 1.0);
  }
}

void Simulation::replay_cpu(const std::shared_ptr<const HostReplay>& host, std::size_t cpu) {
  const auto stop = host->first_after(host->trace->cpus[cpu], now_);
  if (!stop) return;
  at(stop->from, [=, this] {
    for (const ProcessId id : host->on_cpu(cpu)) {
      if (SimulatedProcess* running = process(id)) running->stall_until(stop->until);
    }
    replay_cpu(host, cpu);
  });
}

void Simulation::start(ProcessId process) {
  auto& running = hosts_[process].process;
  if (running || plant_of(process).processes[process].remote) return;
  running = std::make_unique<SimulatedProcess>(*this, process, dice_.next());
  for (const Fault& fault : faults_) running->add_fault(fault);
  running->boot();
}

void Simulation::kill(ProcessId process, bool power_loss) {
  Host& host = hosts_[process];
  if (!host.process) return;
  if (!power_loss) host.process->finish_write();
  // A wake-up takes no time here, so this stands for dying halfway through its sends.
  std::vector<bool> loses(hosts_.size());
  for (ProcessId id = 0; id < hosts_.size(); ++id)
    loses[id] = id != process && hosts_[id].process && dice_.chance(0.5);
  const std::uint64_t surely_left = host.process->last_to_reach_a_replica(loses);
  host.process.reset();
  wake_at(process, TrueTime::max());
  for (ProcessId id = 0; id < hosts_.size(); ++id) {
    if (loses[id]) hosts_[id].process->lose_messages_from(process, surely_left);
  }
  for (ProcessId id = 0; id < hosts_.size() && !power_loss && is_replica(process); ++id) {
    if (hosts_[id].process && is_replica(id)) hosts_[id].process->hear_hang_up(process);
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
  if (to >= hosts_.size()) return at(now_, [done] { done(std::nullopt); });  // a later edition adds it
  const std::uint64_t id = ++requests_;
  hosts_[to].requests.emplace(id, std::move(done));
  SimulatedProcess* server = process(to);
  if (server == nullptr) return respond(to, id, std::nullopt);
  request.peer = "127.0.0.1";
  server->post([this, to, id, server, request = std::move(request)](LocalTime) mutable {
    server->charge(cost::kRequest.of(request.body.size()));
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
  if (fresh && on_added_ring) on_added_ring(destination, node, ring->second);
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
