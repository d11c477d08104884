#include "launch/up.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <boost/json.hpp>
#include <fstream>

#include "launch/access.h"
#include "launch/children.h"
#include "launch/logging.h"
#include "launch/placement.h"
#include "launch/readiness.h"
#include "launch/signals.h"
#include "plant/load.h"
#include "runtime/layout.h"
#include "runtime/pin.h"
#include "runtime/ring_file.h"
#include "runtime/true_clock.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using runtime::true_now;

constexpr auto kLookInterval = 100ms;
constexpr auto kTimeToTell = 10s;
constexpr auto kTimeToRun = 120s;
constexpr auto kTimeToPlay = 15s;  // after which a destination that does not play is a matter for the status

fs::path listing_path(const PlantOptions& options) { return options.dir / "plant.json"; }

// The options that every process gets, in a form that works from any folder and at any later time.
PlantOptions pinned(PlantOptions options) {
  options.plant_file = fs::absolute(options.plant_file);
  options.dir = fs::absolute(options.dir);
  if (!options.credentials.empty()) options.credentials = fs::absolute(options.credentials);
  if (options.started_ns == 0) options.started_ns = epoch_ns(true_now());
  return options;
}

std::vector<std::string> argv_of(const Process& process, const PlantOptions& options) {
  std::vector<std::string> argv{fs::read_symlink("/proc/self/exe"), std::string(name_of(process.role)),
                                options.plant_file};
  const auto add = [&](const char* flag, const auto& value) {
    argv.insert(argv.end(), {flag, fmt::to_string(value)});
  };
  add("--name", process.name);
  add("--dir", options.dir.string());
  add("--base-port", options.base_port);
  add("--seed", options.seed);
  add("--started", options.started_ns);
  if (!options.credentials.empty()) add("--credentials", options.credentials.string());
  if (options.test_signal) argv.emplace_back("--test-signal");
  if (options.json) argv.emplace_back("--json");
  return argv;
}

std::vector<ProcessId> processes_on(const Plant& plant, const std::string& host) {
  std::vector<ProcessId> ids;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (host.empty() || plant.processes[id].host == host) ids.push_back(id);
  }
  if (ids.empty())
    throw std::invalid_argument(fmt::format("no process of the plant has the host '{}'", host));
  return ids;
}

runtime::Descriptor lock_folder(const fs::path& dir) {
  fs::create_directories(dir);
  runtime::Descriptor lock(
      runtime::checked(open(dir.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + dir.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("a plant is already running from {}", dir.string()));
  }
  return lock;
}

void write_whole(const fs::path& file, const json::value& contents) {
  const fs::path draft = fs::path(file).concat(".new");
  std::ofstream stream(draft);
  runtime::checked(stream << contents << std::endl ? 0 : -1, "cannot write " + draft.string());
  fs::rename(draft, file);
}

class Supervisor {
 public:
  Supervisor(const Plant& plant, const UpOptions& options)
      : plant_(plant),
        options_(pinned(options.plant)),
        spans_hosts_(!options.host.empty()),
        here_(processes_on(plant, options.host)),
        credentials_(credentials_for(plant, here_, options_.credentials)),
        layout_(plant, options_.base_port),
        lock_(lock_folder(options_.dir)),
        janitor_([this] { tidy(); }) {}

  void start() {
    tidy();
    for (const ProcessId id : here_) runtime::check_ports_free(plant_, layout_, id);
    runtime::save_time_anchor(options_.dir);
    estimate_ = estimate(plant_);
    cpus_ = place(plant_, estimate_, here_, runtime::allowed_cpus());
    spare_cpus_ = left_over(cpus_, runtime::allowed_cpus());
    for (const ProcessId id : here_) start(id);
  }

  // False if asked to stop first.
  bool await_playing() {
    TrueTime deadline = spans_hosts_ ? TrueTime::max() : true_now() + kTimeToRun;
    const Nanos interval = spans_hosts_ ? readiness_interval(plant_) : kLookInterval;
    const std::size_t turns_to_tell = kTimeToTell / interval + 1;
    for (std::size_t turn = here_.front(); pause(interval); ++turn) {
      const ProcessId replica = plant_.replicas[turn % plant_.replicas.size()];
      const Readiness readiness =
          ask_readiness(plant_, url_of(replica), access_as(security::Rank::viewer, credentials_));
      for (const Children::Ending& ending : children_.reap()) throw std::runtime_error(ending.account);
      if (readiness.stage == Readiness::playing) return true;
      if (readiness.stage == Readiness::running) deadline = std::min(deadline, true_now() + kTimeToPlay);
      if ((turn + 1 - here_.front()) % turns_to_tell == 0)
        herald_.trouble("waiting", "Waiting: " + readiness.awaited);
      if (true_now() < deadline) continue;
      if (readiness.stage == Readiness::starting)
        throw std::runtime_error("the plant did not start: " + readiness.awaited);
      herald_.trouble("incomplete", "Not every destination plays: " + readiness.awaited);
      return true;
    }
    return false;
  }

  void announce() const {
    write_whole(listing_path(options_),
                json::object{{"processes", listing_}, {"spare_cpus", json::value_from(spare_cpus_)}});
    const std::string logs = options_.dir / "logs";
    const std::string console = url_of(plant_.replicas[0]) + '/';
    herald_.news("playing",
                 fmt::format("{} is playing, with {} processes here. Logs are in {}\nConsole: {}",
                             plant_.name, here_.size(), logs, console),
                 {{"name", plant_.name}, {"processes", here_.size()}, {"logs", logs}, {"console", console}});
  }

  void watch(double seconds) {
    const auto began = std::chrono::steady_clock::now();
    const std::chrono::duration<double> limit{seconds};
    while ((seconds == 0 || std::chrono::steady_clock::now() - began < limit) && pause(kLookInterval)) {
      for (const Children::Ending& ending : children_.reap()) report(ending);
    }
  }

  // Whether all that still ran stopped cleanly.
  bool stop() {
    bool clean = true;
    for (const Children::Ending& ending : children_.stop()) {
      if (!ending.clean) report(ending);
      clean &= ending.clean;
    }
    return clean;
  }

 private:
  void report(const Children::Ending& ending) const {
    herald_.trouble("ended", ending.account, {{"process", ending.name}, {"clean", ending.clean}});
  }

  std::string url_of(ProcessId id) const { return layout_.url(plant_, id, credentials_.has_value()); }

  void start(ProcessId id) {
    const Process& process = plant_.processes[id];
    std::vector<std::string> argv = argv_of(process, options_);
    if (const auto mib = static_cast<int>(estimate_.memory[id] / (1 << 20)); mib > 0) {
      argv.insert(argv.end(), {"--reserve-mib", std::to_string(mib)});
    }
    if (cpus_.contains(id)) argv.insert(argv.end(), {"--cpu", std::to_string(cpus_[id])});
    if (!spare_cpus_.empty())
      argv.insert(argv.end(), {"--spare-cpus", fmt::to_string(fmt::join(spare_cpus_, ","))});
    const fs::path data = runtime::data_path(options_.dir, process.name);
    fs::create_directories(data);
    const pid_t pid = children_.start(process.name, argv, runtime::log_path(options_.dir, process.name));
    listing_.push_back(json::object{{"name", process.name},
                                    {"role", name_of(process.role)},
                                    {"pid", pid},
                                    {"argv", json::value_from(argv)},
                                    {"url", url_of(id)},
                                    {"data_dir", data.string()}});
  }

  // False if asked to stop.
  bool pause(Nanos time) const {
    const timespec timeout = runtime::to_timespec(time);
    return sigtimedwait(&stop_signals_, nullptr, &timeout) < 0;
  }

  void tidy() const {
    for (const ProcessId id : here_) runtime::remove_ring(options_.dir, plant_.processes[id].name);
    std::error_code already_gone;
    fs::remove(listing_path(options_), already_gone);
  }

  const sigset_t stop_signals_ = block_stop_signals();
  const Plant& plant_;
  PlantOptions options_;
  Herald herald_{options_.json};
  bool spans_hosts_;
  std::vector<ProcessId> here_;
  Credentials credentials_;
  runtime::PortLayout layout_;
  runtime::Descriptor lock_;
  Janitor janitor_;
  Children children_;
  Estimate estimate_;
  std::map<ProcessId, int> cpus_;
  std::vector<int> spare_cpus_;
  json::array listing_;
};

}  // namespace

int run_up(const UpOptions& options) {
  const Plant plant = load_plant(options.plant.plant_file, options.plant.seed);
  Supervisor supervisor(plant, options);
  supervisor.start();
  if (supervisor.await_playing()) {
    supervisor.announce();
    supervisor.watch(options.seconds);
  }
  return supervisor.stop() ? 0 : 1;
}

}  // namespace fabric::launch
