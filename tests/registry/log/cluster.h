// Replicas in seeded virtual time, with an oracle that checks every apply, fate and read as it happens.
#pragma once

#include <map>
#include <set>

#include "registry/log/log.h"
#include "registry/log/memory_storage.h"
#include "tests/registry/log/disk_io.h"

namespace fabric::log {

struct Conditions {
  Nanos delay = 2500us;
  Nanos jitter = 500us;  // messages overtake each other
  Nanos fsync = 500us;
  double loss = 0;
  double stragglers = 0;  // the share of messages that come again, up to a second later
};

class Cluster {
 public:
  static constexpr Replica kMostReplicas = 12;

  explicit Cluster(std::uint64_t seed, Options options = {});
  ~Cluster();

  void start(Replica id);
  void stop(Replica id);  // a power cut: a write under way may or may not reach the disk
  void kill(Replica id);  // the same, but its connections close
  void set_roster(Roster roster) { options_.roster = std::move(roster); }  // for those that start or are told
  void set_origin(std::uint64_t origin) { options_.origin = origin; }      // for those that start
  void tell_roster(Replica id);
  const Roster& roster() const { return options_.roster; }
  void slow_disk(Replica id, Nanos extra) { slow_disks_[id] = extra; }
  void pause(Replica id, Nanos time);
  void cut(Replica from, Replica to) { cuts_.insert({from, to}); }
  void isolate(Replica id);
  void heal() { cuts_.clear(); }

  void run(Nanos time);
  bool run_until(const std::function<bool()>& done, Nanos limit = 10s);
  Replica await_leader();
  bool settle(
      Nanos limit = 10s);  // until all of the roster that are up serve the same state under one leader

  bool propose(Replica id, std::size_t padding = 0);
  void commit(Replica id, std::size_t count);  // proposes, and waits for the acknowledgements
  void read(Replica id);
  Epoch start_epoch(Replica id, std::optional<std::vector<std::string>> state = {},
                    Beginning beginning = Beginning::forced);

  bool up(Replica id) const { return processes_.at(id) != nullptr; }
  Log& log(Replica id);
  MemoryStorage& disk(Replica id) { return disks_.at(id); }
  const std::vector<std::string>& state(Replica id) const;
  std::optional<Replica> leader();
  LocalTime now() const { return now_; }
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  Nanos up_to(Nanos limit) { return Nanos{below(limit.count() + 1)}; }

  // What the oracle has seen go wrong; at the end, also what `id` lacks or should not hold.
  std::vector<std::string> violations(Replica id);

  Conditions conditions;
  std::map<Replica, Nanos> per_byte;  // of the way to a replica, on which messages then wait their turn
  std::function<bool(Replica from, Replica to, const std::string& message)> lose;
  std::set<std::string> acknowledged;
  std::set<std::string> discarded;
  std::size_t reads_confirmed = 0;
  std::size_t reads_failed = 0;
  std::size_t leaderships = 0;

 private:
  class Process;

  void at(LocalTime time, Replica id, std::function<void(Process&)> action);
  void wake(Replica id);
  void send(Replica from, Replica to, const std::string& message);
  void after_event(Process& process);
  void check_applied(Epoch epoch, std::size_t position, const std::string& value);
  bool step(LocalTime until);

  struct Event {
    Replica id = 0;
    std::function<void(Process&)> action;
  };

  Options options_;
  std::mt19937_64 random_;
  LocalTime now_{1'800'000'000s};
  std::multimap<LocalTime, Event> events_;
  std::vector<MemoryStorage> disks_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::set<std::pair<Replica, Replica>> cuts_;
  std::map<Replica, Nanos> slow_disks_;
  std::map<Replica, LocalTime> busy_until_;  // the ways that have `per_byte`
  std::uint64_t serial_ = 0;

  std::map<Epoch, std::map<std::size_t, std::string>> truth_;  // by position in the state
  std::vector<std::string> violations_;
};

}  // namespace fabric::log
