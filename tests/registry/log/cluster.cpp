#include "tests/registry/log/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <sstream>
#include <utility>

namespace fabric::log {

// One run of a replica. Its state is the list of values applied, and each is a piece of its snapshots.
class Cluster::Process final : public Application {
 public:
  Process(Cluster& cluster, Replica self)
      : id(self), serial(++cluster.serial_), io(cluster.random_()), cluster_(cluster) {
    Options options = cluster.options_;
    options.self = id;
    log = make_raft(options, io, cluster.disk(id), *this,
                    [this](Replica to, const std::string& message) { cluster_.send(id, to, message); });
  }

  void apply(LocalTime, const Committed& entry) override {
    cluster_.check_applied(log->epoch(), state.size(), std::string(entry.data));
    state.emplace_back(entry.data);
  }

  SnapshotPieces snapshot() override {
    return [values = state, next = std::size_t{0}]() mutable -> std::optional<std::string> {
      if (next == values.size()) return std::nullopt;
      std::string piece;
      for (const auto end = std::min(next + 50, values.size()); next < end; ++next)
        piece += values[next] + '\n';
      return piece;
    };
  }

  void restore(LocalTime, Index index, std::span<const std::string> pieces) override {
    state.clear();
    for (const std::string& piece : pieces) {
      std::istringstream lines(piece);
      for (std::string value; std::getline(lines, value);) apply({}, {index, value});
    }
  }

  void on_leading(LocalTime, bool leading) override {
    if (std::exchange(leading_, leading) == leading) cluster_.violations_.emplace_back("told its role twice");
    if (leading) ++cluster_.leaderships;
  }

  Replica id;
  std::uint64_t serial;
  DiskIo io;
  std::unique_ptr<Log> log;
  std::vector<std::string> state;
  LocalTime paused_until;
  LocalTime poll_at = LocalTime::max();
  bool writing = false;

 private:
  Cluster& cluster_;
  bool leading_ = false;
};

Cluster::Cluster(std::uint64_t seed, Options options)
    : options_(std::move(options)), random_(seed), disks_(kMostReplicas), processes_(kMostReplicas) {
  for (const Replica id : options_.roster) start(id);
}

Cluster::~Cluster() = default;

Log& Cluster::log(Replica id) { return *processes_.at(id)->log; }
const std::vector<std::string>& Cluster::state(Replica id) const { return processes_.at(id)->state; }

void Cluster::start(Replica id) {
  assert(!up(id));
  processes_[id] = std::make_unique<Process>(*this, id);
  wake(id);
}

void Cluster::stop(Replica id) {
  const auto process = std::move(processes_.at(id));
  if (process && !process->io.jobs.empty() && below(2) == 0) process->io.jobs.front().work();
}

void Cluster::kill(Replica id) {
  stop(id);
  for (Replica other = 0; other < kMostReplicas; ++other) {
    if (other == id || cuts_.contains({id, other})) continue;
    at(now_ + conditions.delay + conditions.jitter + up_to(conditions.jitter), other,
       [this, id](Process& process) { process.log->on_hang_up(now_, id); });
  }
}

void Cluster::tell_roster(Replica id) {
  at(now_, id, [this](Process& process) { process.log->set_roster(options_.roster, options_.round_trip); });
}

void Cluster::pause(Replica id, Nanos time) {
  if (up(id)) processes_[id]->paused_until = std::max(processes_[id]->paused_until, now_ + time);
}

void Cluster::isolate(Replica id) {
  for (Replica other = 0; other < kMostReplicas; ++other) {
    cut(id, other);
    cut(other, id);
  }
}

void Cluster::at(LocalTime time, Replica id, std::function<void(Process&)> action) {
  events_.insert({time, {id, std::move(action)}});
}

void Cluster::wake(Replica id) {
  at(now_, id, [](Process&) {});
}

void Cluster::send(Replica from, Replica to, const std::string& message) {
  const auto chance = [this](double share) { return static_cast<double>(below(10'000)) < share * 10'000; };
  if (cuts_.contains({from, to}) || chance(conditions.loss) || (lose && lose(from, to, message))) return;
  const auto arrive = [this, from, message](Process& process) {
    process.log->on_message(now_, from, message);
  };
  if (const auto slow = per_byte.find(to); slow != per_byte.end()) {
    busy_until_[to] = std::max(busy_until_[to], now_) + slow->second * std::ssize(message);
    return at(busy_until_[to] + conditions.delay, to, arrive);
  }
  at(now_ + conditions.delay + up_to(conditions.jitter), to, arrive);
  if (chance(conditions.stragglers)) at(now_ + up_to(1s), to, arrive);
}

void Cluster::after_event(Process& process) {
  process.poll_at = std::max(process.log->poll(now_), now_ + 1us);
  if (process.io.jobs.empty() || std::exchange(process.writing, true)) return;
  at(now_ + conditions.fsync + slow_disks_[process.id], process.id,
     [this, serial = process.serial](Process& same) {
       if (same.serial != serial) return;
       const DiskIo::Job job = std::move(same.io.jobs.front());
       same.io.jobs.pop_front();
       same.writing = false;
       job.work();
       job.done(now_);
     });
}

// Like a real runtime, a process takes in all that is due and then polls once.
bool Cluster::step(LocalTime until) {
  LocalTime next = events_.empty() ? LocalTime::max() : events_.begin()->first;
  for (const auto& process : processes_) {
    if (process) next = std::min(next, std::max(process->poll_at, process->paused_until));
  }
  now_ = std::min(next, until);
  if (next > until) return false;
  while (!events_.empty() && events_.begin()->first <= now_) {
    Event event = std::move(events_.extract(events_.begin()).mapped());
    Process* process = processes_[event.id].get();
    if (process == nullptr) continue;
    if (process->paused_until > now_) {
      events_.insert({process->paused_until, std::move(event)});
    } else {
      event.action(*process);
      process->poll_at = now_;
    }
  }
  for (const auto& process : processes_) {
    if (process && std::max(process->poll_at, process->paused_until) <= now_) after_event(*process);
  }
  return true;
}

void Cluster::run(Nanos time) {
  run_until([] { return false; }, time);
}

bool Cluster::run_until(const std::function<bool()>& done, Nanos limit) {
  const LocalTime until = now_ + limit;
  while (!done()) {
    if (!step(until)) return false;
  }
  return true;
}

std::optional<Replica> Cluster::leader() {
  std::optional<Replica> found;
  const auto rank = [this](Replica id) { return std::pair(log(id).epoch(), log(id).status().term); };
  for (Replica id = 0; id < kMostReplicas; ++id) {
    if (up(id) && log(id).leading() && (!found || rank(id) > rank(*found))) found = id;
  }
  return found;
}

Replica Cluster::await_leader() {
  if (!settle()) throw std::runtime_error("the replicas did not settle under a leader");
  return leader().value_or(0);
}

bool Cluster::settle(Nanos limit) {
  const auto settled = [this] {
    const auto chief = leader();
    if (!chief) return false;
    const Status status = log(*chief).status();
    return std::ranges::all_of(options_.roster, [&](Replica id) {
      const auto& process = processes_[id];
      return !process || (process->log->serving() && process->log->leader() == chief &&
                          process->log->epoch() == status.epoch && process->log->applied() == status.last);
    });
  };
  return run_until(settled, limit);
}

bool Cluster::propose(Replica id, std::size_t padding) {
  if (!up(id) || processes_[id]->paused_until > now_) return false;
  const std::string value = std::to_string(++serial_) + std::string(padding, ' ');
  const auto on_fate = [this, value](LocalTime, Fate fate) {
    if (fate == Fate::committed) acknowledged.insert(value);
    if (fate == Fate::discarded) discarded.insert(value);
  };
  wake(id);
  return log(id).propose(now_, value, on_fate).has_value();
}

void Cluster::commit(Replica id, std::size_t count) {
  const std::size_t wanted = acknowledged.size() + count;
  for (std::size_t made = 0; made < count; ++made) {
    propose(id);
    run(1ms);
  }
  if (!run_until([&] { return acknowledged.size() == wanted; })) throw std::runtime_error("nothing commits");
}

// A read must see all that any replica had applied when it began, since any of them may have told a client.
void Cluster::read(Replica id) {
  if (!up(id) || processes_[id]->paused_until > now_) return;
  const Epoch epoch = log(id).epoch();
  log(id).read(now_, [this, id, epoch, needed = truth_[epoch].size()](LocalTime, bool current) {
    ++(current ? reads_confirmed : reads_failed);
    if (current && log(id).epoch() == epoch && state(id).size() < needed) {
      violations_.push_back(fmt::format("replica {} read {} of {} values", id, state(id).size(), needed));
    }
  });
  wake(id);
}

Epoch Cluster::start_epoch(Replica id, std::optional<std::vector<std::string>> state, Beginning beginning) {
  wake(id);
  return log(id).start_epoch(now_, 0, std::move(state), beginning);
}

void Cluster::check_applied(Epoch epoch, std::size_t position, const std::string& value) {
  const std::string& first = truth_[epoch].emplace(position, value).first->second;
  if (first != value) violations_.push_back(fmt::format("value {} was {} and is {}", position, first, value));
}

std::vector<std::string> Cluster::violations(Replica id) {
  std::vector<std::string> found = violations_;
  const std::set<std::string> held(state(id).begin(), state(id).end());
  if (held.size() != state(id).size()) found.emplace_back("a value was applied twice");
  if (held.size() != truth_[log(id).epoch()].size()) found.emplace_back("an applied value was lost");
  if (!std::ranges::includes(held, acknowledged)) found.emplace_back("an acknowledged value was lost");
  if (std::ranges::any_of(discarded, [&](const std::string& value) { return held.contains(value); })) {
    found.emplace_back("a discarded value was applied");
  }
  return found;
}

}  // namespace fabric::log
