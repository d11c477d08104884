#include <unistd.h>

#include "lab/harness/company.h"
#include "lab/harness/harness.h"
#include "lab/harness/usage.h"
#include "lab/judge/grid.h"
#include "plant/change.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

constexpr Nanos kLaunchSpread = 20ms;
constexpr Nanos kTimeToStart = 100ms;
constexpr Nanos kTimeToStop = 2s;
constexpr Nanos kHungWrite = 5s;  // a disk that is so slow holds up the as-run log too

class SimulatedPlant final : public Harness {
 public:
  SimulatedPlant(const Plant& plant, std::uint64_t seed, TrueTime start, Judge& judge, Company* company)
      : company_(company),
        world_(plant, seed, start,
               [this](const Plant& own, ProcessId id, Io& io, LocalTime at, RoleOptions options) {
                 options.as_run.storage = as_run_disk(id);
                 options.as_run.writer = as_run_writer(id);
                 return start_role(own, id, io, at, options);
               }) {
    if (company != nullptr) company->join(world_);
    world_.on_ring = [&judge](ProcessId node, Bytes ring) { judge.attach(node, ring); };
    world_.on_output = [this, &judge](ProcessId node) { judge.scan(world_.now(), node); };
    world_.on_added_ring = [&judge](DestinationId id, ProcessId node, Bytes ring) {
      judge.attach_added(id, node, ring);
    };
    Dice dice(seed);
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      world_.at(start + dice.between(0ns, kLaunchSpread), [this, id] { world_.start(id); });
    }
  }

  TrueTime launched() const override { return world_.started(); }
  TrueTime now() const override { return world_.now(); }
  void at(TrueTime time, std::function<void()> task) override { world_.at(time, std::move(task)); }
  void run_until(TrueTime time) override {
    company_ != nullptr ? company_->run_until(world_.plant().region->number, time) : world_.run_until(time);
  }
  void aside(std::function<void()> work) override { work(); }
  void flush() override {}

  void request(ProcessId to, web::Request request, OnResponse done) override {
    const auto once = [waiting = std::make_shared<OnResponse>(std::move(done))](auto response) {
      if (*waiting) std::exchange(*waiting, nullptr)(std::move(response));
    };
    keep_to_region(world_.plant(), request);
    world_.request(to, std::move(request), once);
    world_.at(now() + kRequestTimeout, [once] { once(std::nullopt); });
  }

  void inject(const Fault& fault) override {
    world_.inject(fault);
    if (fault.kind == FaultKind::disk_slow && fault.amount >= kHungWrite) hangs_.push_back(fault);
    if (fault.kind != FaultKind::disk_full) return;
    for (const ProcessId id : fault.targets) {
      at(std::max(now(), fault.start), [this, id] { as_run_disk(id)->set_full(true); });
      at(std::max(now(), fault.end), [this, id] { as_run_disk(id)->set_full(false); });
    }
  }
  void begin(const Weather& weather) override { world_.begin(weather); }
  void keep_editions() override { world_.keep_editions(); }
  void forward_in_kernels() override { world_.forward_in_kernels(); }
  void charge_for_work() override { world_.charge_for_work(); }
  void watch_hold_ups() override {
    world_.on_held_up = [this](ProcessId process, TrueTime from, TrueTime until) {
      add_window(hold_ups_[process], {from, until});
    };
  }
  HoldUps hold_ups() override { return hold_ups_; }
  void start(ProcessId process) override { world_.start(process); }
  void kill(ProcessId process, bool power_loss) override {
    as_run_work_.erase(process);
    world_.kill(process, power_loss);
  }
  void set_paused(ProcessId process, bool paused) override { world_.set_paused(process, paused); }

  void hand_over(ProcessId node, std::optional<Nanos> life) override {
    if (SimulatedProcess* process = world_.process(node)) process->start_successor(life);
  }
  HandOvers hand_overs() const override { return world_.hand_overs; }

  void change_disk(ProcessId replica, DiskChange change) override {
    log::MemoryStorage& disk = world_.disk(replica);
    if (change == DiskChange::save) saved_[replica] = disk;
    if (change == DiskChange::old) disk = saved_[replica];
    if (change == DiskChange::empty) disk.erase();
    if (change == DiskChange::corrupt) disk.corrupt();
    as_run::MemoryStorage& as_run = *as_run_disk(replica);
    if (change == DiskChange::save) saved_as_run_[replica] = as_run;
    if (change == DiskChange::old) as_run = saved_as_run_[replica];
    if (change == DiskChange::empty) as_run = {};
    if (change == DiskChange::worn) as_run.damage_latest();
  }

  void take_edition(const Plant& edition) override {
    const Nanos time_to_stop = kTimeToStop + 3 * extra_move_time(*edition_, edition);
    const Delta processes = delta(std::exchange(edition_, &edition)->processes, edition.processes);
    world_.add_processes(edition);
    for (const ProcessId id : processes.added) at(now() + kTimeToStart, [this, id] { start(id); });
    for (const ProcessId id : processes.removed) at(now() + time_to_stop, [this, id] { kill(id, false); });
  }

  Usage usage() override {
    Usage usage = usage_of(getpid());
    usage.work = world_.counted();
    if (world_.work_costs_time()) usage.cpu_seconds = to_seconds(world_.work_done());
    return usage;
  }

 private:
  const std::shared_ptr<as_run::MemoryStorage>& as_run_disk(ProcessId id) {
    return as_run_disks_.try_emplace(id, std::make_shared<as_run::MemoryStorage>()).first->second;
  }

  as_run::Options::Thread as_run_writer(ProcessId id) {
    const std::weak_ptr life = as_run_work_[id] = std::make_shared<TrueTime>();
    return [this, id, life](const std::function<void()>& work) {
      const auto done = life.lock();
      if (!done) return;
      for (const Fault& hang : hangs_) {
        if (hang.active(now()) && std::ranges::count(hang.targets, id) != 0)
          *done = std::max(*done, now() + hang.amount);
      }
      if (*done < now()) return work();
      at(*done, [life, work] { life.expired() ? void() : work(); });
    };
  }

  Company* company_;
  std::vector<Fault> hangs_;
  std::map<ProcessId, std::shared_ptr<TrueTime>> as_run_work_;  // when each living process's is done
  std::map<ProcessId, std::shared_ptr<as_run::MemoryStorage>> as_run_disks_;
  std::map<ProcessId, as_run::MemoryStorage> saved_as_run_;
  Simulation world_;
  const Plant* edition_ = &world_.plant();
  std::map<ProcessId, log::MemoryStorage> saved_;
  HoldUps hold_ups_;
};

}  // namespace

std::unique_ptr<Harness> simulate_plant(const Plant& plant, std::uint64_t seed, TrueTime start, Judge& judge,
                                        Company* company) {
  return std::make_unique<SimulatedPlant>(plant, seed, start, judge, company);
}

}  // namespace fabric::lab
