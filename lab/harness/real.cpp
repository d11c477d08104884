#include <boost/json/serialize.hpp>
#include <set>

#include "app/launch/succession.h"
#include "host/runtime/pin.h"
#include "host/runtime/true_clock.h"
#include "lab/harness/company.h"
#include "lab/harness/processes.h"
#include "lab/harness/real_time.h"
#include "lab/harness/real_wan.h"
#include "lab/harness/real_weather.h"
#include "lab/harness/stall_watch.h"
#include "lab/harness/usage.h"

namespace fabric::lab {
namespace {

constexpr Nanos kLongestLaunch = 120s;
constexpr Nanos kRetryAfter = 5ms;

class RealPlant final : public RealTime {
 public:
  RealPlant(const Plant& plant, std::uint64_t seed, const RealOptions& options, Judge& judge)
      : plant_(plant),
        processes_(plant, options.keep),
        told_(plant.processes.size()),
        judge_(judge),
        weather_(plant, seed) {
    judge.trace_to(processes_.dir());
    if (options.wan_links) wan_.emplace(plant, options.base_port, seed);
    processes_.launch(options, seed);
    while (!processes_.found()) {
      if (now() > launched() + kLongestLaunch) throw std::runtime_error("the plant did not start in time");
      run_until(now() + 10ms);
    }
    runtime::adopt_time_anchor(processes_.dir());
    connect_found();
    watch(plant, processes_.dir(), options.readers, judge);
  }

  void request(ProcessId to, web::Request request, OnResponse done) override {
    keep_to_region(plant_, request);
    RealTime::request(to, std::move(request), std::move(done));
  }

  void inject(const Fault& fault) override {
    faults_.push_back(fault);
    for (ProcessId id = 0; id < plant_.processes.size(); ++id) tell(id);
  }

  void begin(const Weather& weather) override {
    const auto* wan = std::get_if<Wan>(&weather.trouble);
    wan != nullptr ? wan_.value().begin(*wan, weather.until) : weather_.begin(weather);
  }

  void start(ProcessId process) override {
    processes_.start(process);
    follow(process);
  }

  void hand_over(ProcessId node, std::optional<Nanos> life) override {
    watch_hand_over(node, processes_.pid(node), processes_.start_successor(node),
                    life ? now() + *life : TrueTime::max());
  }
  HandOvers hand_overs() const override { return hand_overs_; }

  // Only a simulation can drop unsynced writes: here the page cache survives.
  void kill(ProcessId process, bool /*power_loss*/) override {
    weather_.follow(process, 0);
    processes_.kill(process);
    told_[process] = {.life = told_[process].life + 1};
  }

  void set_paused(ProcessId process, bool paused) override {
    weather_.follow(process, paused ? 0 : processes_.pid(process));
    processes_.set_paused(process, paused);
  }
  void change_disk(ProcessId replica, DiskChange change) override { processes_.change_disk(replica, change); }
  void take_edition(const Plant& edition) override {
    for (ProcessId id = 0; id < edition.processes.size(); ++id) {
      if (edition.processes[id].removed && removed_.insert(id).second) processes_.forget(id);
    }
    find_added(edition);
  }

  void move_to(const std::vector<int>& cpus) override {
    runtime::keep_to(cpus);
    for (const pid_t pid : pids()) runtime::keep_to(cpus, pid);
  }

  std::vector<ProcessId> crashed() const override { return processes_.crashed(); }
  void halt() override { processes_.kill_all(); }
  std::optional<std::filesystem::path> keep_folder() override { return processes_.keep_dir(); }
  Usage usage() override { return processes_.usage(); }
  double load_seconds() override { return processes_.load_seconds(); }

  void watch_host() override { stalls_.emplace(pids(), StallWatch::Waits::for_strangers); }
  std::vector<Window> host_stalls() override { return stalls_ ? stalls_->finish() : std::vector<Window>{}; }

  // A request leaves this program late if it waits too. The waits are not told apart by process.
  void watch_hold_ups() override { waits_.emplace(pids(), StallWatch::Waits::any).follow(getpid()); }
  HoldUps hold_ups() override {
    if (!waits_) return {};
    HoldUps all = weather_.hold_ups();
    std::ranges::copy(waits_->finish(), std::back_inserter(all[plant_.replicas.front()]));
    return all;
  }

 private:
  // How many of the faults one life of a process has been given.
  struct Told {
    std::uint64_t life = 0;
    std::size_t count = 0;
    bool busy = false;
  };

  std::vector<pid_t> pids() const {
    std::vector<pid_t> all(plant_.processes.size());
    for (ProcessId id = 0; id < all.size(); ++id) all[id] = processes_.pid(id);
    return all;
  }

  void connect_found() {
    for (; connected_ < plant_.processes.size() && !processes_.url(connected_).empty(); tell(connected_++)) {
      connect(processes_.url(connected_), {});
      weather_.follow(connected_, processes_.pid(connected_));
      if (wan_) wan_->follow(connected_, processes_.pid(connected_));
    }
  }

  void find_added(const Plant& edition) {
    processes_.found();
    connect_found();
    while (watched_ < edition.destinations.size() && watch_added(plant_, processes_.dir(), watched_, judge_))
      ++watched_;
    if (connected_ < edition.processes.size() || watched_ < edition.destinations.size())
      at(now() + kRetryAfter, [this, &edition] { find_added(edition); });
  }

  // One request at a time keeps the faults in order. A process that is starting or paused is asked again.
  void tell(ProcessId process) {
    Told& told = told_[process];
    if (told.busy || told.count == faults_.size() || !processes_.alive(process)) return;
    told.busy = true;
    boost::json::array news;
    for (const Fault& fault : std::span(faults_).subspan(told.count)) {
      const auto removed = [&](ProcessId id) { return removed_.contains(id); };
      if (std::ranges::none_of(fault.targets, removed) && std::ranges::none_of(fault.peers, removed))
        news.push_back(to_json(plant_, fault));
    }
    web::Request post{"POST", "/debug/faults", serialize(news), {{"content-type", "application/json"}}};
    request(process, std::move(post),
            [this, process, life = told.life, count = faults_.size()](auto response) {
              if (told_[process].life != life) return;
              if (response && response->status >= 300)
                throw std::runtime_error("a fault was refused: " + response->body);
              told_[process] = {.life = life, .count = response ? count : told_[process].count};
              at(now() + (response ? 0ns : kRetryAfter), [this, process] { tell(process); });
            });
  }

  void follow(ProcessId process) {
    weather_.follow(process, processes_.pid(process));
    if (wan_) wan_->follow(process, processes_.pid(process));
    if (stalls_) stalls_->follow(processes_.pid(process));
    if (waits_) waits_->follow(processes_.pid(process));
    tell(process);
  }

  // Only a successor that has taken over listens on the node's socket.
  void watch_hand_over(ProcessId node, pid_t old, pid_t successor, TrueTime kill_at) {
    if (launch::running_node(processes_.dir(), plant_.processes[node].name) == successor) {
      ++hand_overs_.done;
      if (processes_.pid(node) != old)
        return void(::kill(successor, SIGKILL));  // the node was killed meanwhile
      processes_.replace(node, successor);
      told_[node] = {.life = told_[node].life + 1};
      follow(node);
    } else if (now() >= kill_at || usage_of(successor).peak_rss_mib == 0) {
      ++hand_overs_.failed;
      ::kill(successor, SIGKILL);
    } else {
      at(std::min(now() + 50ms, kill_at), [=, this] { watch_hand_over(node, old, successor, kill_at); });
    }
  }

  const Plant& plant_;
  HandOvers hand_overs_;
  PlantProcesses processes_;
  std::vector<Fault> faults_;
  std::set<ProcessId> removed_;
  std::vector<Told> told_;
  Judge& judge_;
  RealWeather weather_;
  std::optional<RealWan> wan_;
  ProcessId connected_ = 0;
  DestinationId watched_ = plant_.edition.first.destinations;
  std::optional<StallWatch> stalls_;
  std::optional<StallWatch> waits_;
};

}  // namespace

std::unique_ptr<Harness> launch_plant(const Plant& plant, std::uint64_t seed, const RealOptions& options,
                                      Judge& judge) {
  if (options.wan_links) enter_own_network();  // before the harness starts any thread
  RealOptions chosen = options;
  if (chosen.base_port == 0) chosen.base_port = runtime::find_base_port(plant);
  return std::make_unique<RealPlant>(plant, seed, chosen, judge);
}

}  // namespace fabric::lab
