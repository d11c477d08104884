// The same plant and traffic on one thread, in virtual time. Each turn of a replica's main thread takes as
// long as it really did, and everything else is free. So it shows what that thread could carry on a machine
// of its own, and runs anywhere.
#include <fmt/format.h>

#include <queue>

#include "bench/surge/stand_in.h"
#include "bench/surge/surge.h"
#include "registry/evidence/transit.h"
#include "registry/log/memory_storage.h"
#include "registry/state/content.h"
#include "web/api/salvo_json.h"

namespace fabric::surge {
namespace {

constexpr LocalTime kDawn{1'800'000'000s};
constexpr Nanos kStandInPeriod = 2ms;
constexpr Nanos kSync = 500us;
constexpr Nanos kAside = 200ms;

using Task = std::function<void(LocalTime)>;

Nanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + Nanos{time.tv_nsec};
}

// What is due to one process, in order of time and then of posting.
template <class Item>
class Agenda {
 public:
  void add(LocalTime due, Item item) { items_.emplace(due, std::move(item)); }
  LocalTime next() const { return items_.empty() ? LocalTime::max() : items_.begin()->first; }
  std::vector<std::pair<LocalTime, Item>> take(LocalTime until) {
    std::vector<std::pair<LocalTime, Item>> due;
    while (next() <= until) {
      auto node = items_.extract(items_.begin());
      due.emplace_back(node.key(), std::move(node.mapped()));
    }
    return due;
  }

 private:
  std::multimap<LocalTime, Item> items_;
};

using Letter = std::pair<ProcessId, std::string>;

struct ModelReplica final : ControlOnlyIo {
  ModelReplica(const Plant& plant, ProcessId self)
      : ControlOnlyIo(self,
                      [this](ProcessId to, std::string bytes) { outbox.emplace_back(to, std::move(bytes)); }),
        machine(plant, self, *this, storage, kDawn,
                {.writer = std::bind_front(&ModelReplica::for_free, this)}) {}

  void for_free(const std::function<void()>& work) {
    const Nanos began = thread_time();
    forked_work(work);
    turn_began += thread_time() - began;
  }

  void offload(std::function<void()> work, Task done) override { jobs.emplace_back(kSync, work, done); }
  void aside(std::function<void()> work, Task done) override { jobs.emplace_back(kAside, work, done); }
  void post(Task task) override { jobs.emplace_back(0ns, nullptr, task); }

  std::function<void()> fork(std::function<void()> work) override {
    const Nanos began = thread_time();
    forked_work(work);
    const Nanos took = thread_time() - began;
    const LocalTime done = time_at(began) + took;
    turn_began += took;
    forked += took;
    return [this, done] { turn_began -= std::max(done - time_at(thread_time()), 0ns); };
  }
  [[gnu::noinline]] static void forked_work(const std::function<void()>& work) { work(); }

  LocalTime time_at(Nanos reading) const { return free_at + (reading - turn_began); }  // during a turn
  LocalTime next_turn() const { return std::max(free_at, std::min({wake_at, tasks.next(), inbox.next()})); }

  Nanos turn_began{0};  // by the thread's clock, less any waits and plus any work of other threads
  log::MemoryStorage storage;
  std::vector<Letter> outbox;
  std::vector<std::tuple<Nanos, std::function<void()>, Task>> jobs;
  BareReplica machine;
  Agenda<Task> tasks;
  Agenda<Letter> inbox;
  LocalTime wake_at = kDawn;
  LocalTime free_at = kDawn;
  Nanos busy{0};
  Nanos forked{0};
  bool led = false;
  std::uint64_t messages = 0;
  std::uint64_t bytes = 0;
};

class Model {
 public:
  explicit Model(const Plant& plant)
      : plant_(plant), paths_(plant), transit_(plant, paths_), inboxes_(plant.processes.size()) {
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      const auto send = [this, id](ProcessId to, std::string bytes) {
        deliver(now_, id, to, std::move(bytes));
      };
      if (plant.processes[id].role == Role::registry) {
        replicas_.try_emplace(id, plant, id);
      } else {
        stand_ins_.try_emplace(id, plant, id, kDawn, send);
      }
    }
  }

  Results run(const std::vector<lab::TimedSalvo>& salvos) {
    do run_until(now_ + 1s);
    while (!std::ranges::all_of(stand_ins_, [](const auto& each) { return each.second.is_routed(); }));
    run_until(now_ + 2s);
    fmt::print(stderr, "traffic starts\n");
    for (auto& [id, replica] : replicas_)
      std::tie(replica.busy, replica.messages, replica.bytes) = std::tuple(0ns, 0, 0);

    const api::Names names(plant_);
    Results results{.answers = std::vector<Answered>(salvos.size())};
    const LocalTime start = now_;
    for (std::size_t i = 0; i < salvos.size(); ++i) {
      run_until(start + salvos[i].at);
      submit(salvos[i].via, api::read_salvo(salvos[i].body, names), results.answers[i]);
    }
    run_until(now_ + 500ms);
    for (const auto& [id, each] : stand_ins_) results.missed += each.missed();
    for (const auto& [id, replica] : replicas_) {
      results.costs.push_back(fmt::format("CPU seconds: main {:.2f} forked {:.2f}; sent {} messages, {} MB{}",
                                          replica.busy / 1.0s, replica.forked / 1.0s, replica.messages,
                                          replica.bytes / 1'000'000, replica.led ? "; it led" : ""));
    }
    return results;
  }

 private:
  void submit(ProcessId via, SalvoRequest request, Answered& answer) {
    request.fingerprint = registry::content_digest(plant_, request);
    const auto done = [this, &answer, sent = now_](const std::shared_ptr<const SalvoResult>& result) {
      const bool whole = result->outcome == Outcome::accepted &&
                         std::ranges::count(result->routes, TakeState::rejected, &RouteResult::state) == 0;
      answer = {whole ? 201 : 409, now_ - sent, result->time.time_since_epoch() - sent.time_since_epoch(), 1};
    };
    answer.sendings = 1;
    ModelReplica& replica = replicas_.at(via);
    replica.tasks.add(now_, [&replica, request = std::move(request), done](LocalTime now) mutable {
      replica.machine.registry.submit(now, std::move(request), done);
    });
  }

  void deliver(LocalTime sent, ProcessId from, ProcessId to, std::string bytes) {
    const auto replica = replicas_.find(to);
    const bool to_replica = replica != replicas_.end();
    const Nanos delay = to_replica ? transit_.at_least(to, from) : transit_.at_least(from, to);
    (to_replica ? replica->second.inbox : inboxes_[to]).add(sent + delay, {from, std::move(bytes)});
  }

  void run_until(LocalTime end) {
    for (;;) {
      auto& [id, replica] =
          *std::ranges::min_element(replicas_, {}, [](const auto& each) { return each.second.next_turn(); });
      const LocalTime next = std::min(replica.next_turn(), next_round_);
      if (next > end) break;
      now_ = std::max(now_, next);
      if (next == next_round_) {
        step_stand_ins();
      } else {
        replica.machine.registry.log().leading() ? leaders_turn(replica) : take_turn(replica);
        pass_on(id, replica);
      }
    }
    now_ = end;
  }

  void step_stand_ins() {
    next_round_ += kStandInPeriod;
    for (auto& [id, each] : stand_ins_) {
      for (const auto& [due, letter] : inboxes_[id].take(now_))
        each.hear(now_, due, letter.first, letter.second);
      each.step(now_);
    }
  }

  // So that a profile shows the leader apart.
  [[gnu::noinline]] void leaders_turn(ModelReplica& replica) {
    take_turn(replica);
    replica.led = true;
  }

  [[gnu::noinline]] void take_turn(ModelReplica& replica) {
    auto tasks = replica.tasks.take(now_);
    auto letters = replica.inbox.take(now_);
    replica.free_at = now_;
    replica.turn_began = thread_time();
    for (const auto& [due, task] : std::exchange(tasks, {})) task(now_);
    for (const auto& [due, letter] : std::exchange(letters, {}))
      replica.machine.on_control(now_, letter.first, letter.second);
    replica.wake_at = replica.machine.poll(now_);
    const Nanos took = thread_time() - replica.turn_began;
    replica.busy += took;
    replica.free_at = now_ + took;
  }

  [[gnu::noinline]] void pass_on(ProcessId id, ModelReplica& replica) {
    for (auto& [to, bytes] : replica.outbox) {
      ++replica.messages;
      replica.bytes += bytes.size();
      deliver(replica.free_at, id, to, std::move(bytes));
    }
    replica.outbox.clear();
    for (auto& [delay, work, done] : std::exchange(replica.jobs, {})) {
      if (work) work();
      if (done) replica.tasks.add(replica.free_at + delay, std::move(done));
    }
  }

  const Plant& plant_;
  Paths paths_;
  registry::Transit transit_;
  std::map<ProcessId, ModelReplica> replicas_;
  std::map<ProcessId, StandIn> stand_ins_;
  std::vector<Agenda<Letter>> inboxes_;  // of the stand-ins
  LocalTime now_ = kDawn;
  LocalTime next_round_ = kDawn;
};

}  // namespace

Results run_model(const Plant& plant, const std::vector<lab::TimedSalvo>& salvos) {
  return Model(plant).run(salvos);
}

}  // namespace fabric::surge
