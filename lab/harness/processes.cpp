#include "lab/harness/processes.h"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <boost/json/value_to.hpp>
#include <csignal>
#include <fstream>

#include "host/faults/json_fields.h"
#include "host/runtime/layout.h"
#include "host/runtime/pin.h"
#include "host/runtime/system.h"
#include "lab/harness/files.h"
#include "lab/harness/usage.h"

namespace fabric::lab {
namespace {

namespace fs = std::filesystem;

constexpr int kLongestExitMs = 10'000;
constexpr const char* kUp = "fabric up";

// Returns once the process has let go of its ports and files. It need not be our own child.
void kill_and_wait(pid_t pid) {
  const runtime::Descriptor handle{static_cast<int>(syscall(SYS_pidfd_open, pid, 0))};
  if (::kill(pid, SIGKILL) != 0) return;
  pollfd ended{.fd = handle.get(), .events = POLLIN};
  poll(&ended, 1, kLongestExitMs);
}

void scribble_on(const fs::path& folder) {
  for (const auto& file : fs::recursive_directory_iterator(folder)) {
    if (file.is_regular_file()) write_file(file, std::string(file.file_size(), '\x5A'));
  }
}

}  // namespace

PlantProcesses::PlantProcesses(const Plant& plant, const fs::path& keep)
    : plant_(plant), dir_(keep), temporary_(keep.empty()), processes_(plant.processes.size()) {
  if (temporary_) {
    std::string name = fs::temp_directory_path() / "fabric-drill-XXXXXX";
    runtime::checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make " + name);
    dir_ = name;
  }
  fs::create_directories(dir_);
  if (!fs::is_empty(dir_))
    throw std::invalid_argument(dir_.string() + " is not empty: a drill starts afresh");
}

PlantProcesses::~PlantProcesses() {
  kill_all();
  children_.stop();
  std::error_code ignored;
  if (temporary_) fs::remove_all(dir_, ignored);
}

void PlantProcesses::launch(const RealOptions& options, std::uint64_t seed) {
  if (!fs::exists(options.fabric)) throw std::runtime_error(options.fabric.string() + " has not been built");
  std::vector<std::string> argv{options.fabric, "up", options.plant_file, "--dir", dir_, "--test-signal"};
  argv.insert(argv.end(), {"--base-port", std::to_string(options.base_port), "--seed", std::to_string(seed)});
  if (plant_.region) argv.insert(argv.end(), {"--region", plant_.region->name()});
  if (options.wan_links && !options.wan_links->empty())  // shared memory would pass it by
    argv.insert(argv.end(), {"--udp-links", fmt::to_string(fmt::join(*options.wan_links, ","))});
  up_ = children_.start(kUp, argv, dir_ / "up.log");
}

bool PlantProcesses::found() {
  // The other children are those that the drill started again, and it may since have killed or removed them.
  if (std::ranges::count(children_.reap(), kUp, &launch::Children::Ending::name) > 0)
    throw std::runtime_error("the plant did not start:\n" + read_file(dir_ / "up.log"));
  if (!fs::exists(dir_ / "plant.json")) return false;
  const auto listing = parse_json(read_file(dir_ / "plant.json"));
  for (const auto& entry : listing.at("processes").as_array()) {
    Child& child = processes_[plant_.process_ids.at(value_to<std::string>(entry.at("name")))];
    if (!child.argv.empty()) continue;
    child = {.pid = value_to<pid_t>(entry.at("pid")),
             .argv = value_to<std::vector<std::string>>(entry.at("argv")),
             .url = value_to<std::string>(entry.at("url"))};
  }
  runtime::keep_to(value_to<std::vector<int>>(listing.at("spare_cpus")));
  return true;
}

void PlantProcesses::start(ProcessId process) {
  Child& child = processes_[process];
  const std::string& name = plant_.processes[process].name;
  if (child.pid == 0 && !plant_.processes[process].remote) child.pid = start_as_up_would(name, child.argv);
}

pid_t PlantProcesses::start_successor(ProcessId node) {
  const std::string& name = plant_.processes[node].name;
  std::vector<std::string> argv = processes_[node].argv;
  argv.emplace_back("--take-over");
  return start_as_up_would(name, argv);
}

// The lab has moved to the spare CPUs. A process that began there would take them for the whole host.
pid_t PlantProcesses::start_as_up_would(const std::string& name, const std::vector<std::string>& argv) {
  const std::vector<int> own = runtime::allowed_cpus();
  runtime::keep_self_to(plants_cpus_);
  const pid_t pid = children_.start(name, argv, runtime::log_path(dir_, name));
  runtime::keep_self_to(own);
  return pid;
}

void PlantProcesses::kill(ProcessId process) {
  Child& child = processes_[process];
  if (child.pid == 0) return;
  cpu_of_the_dead_ += usage_of(child.pid).cpu_seconds;
  kill_and_wait(std::exchange(child.pid, 0));
  child.paused = false;
}

void PlantProcesses::kill_all() {
  for (Child& child : processes_) {
    if (child.pid != 0) ::kill(std::exchange(child.pid, 0), SIGKILL);
  }
}

void PlantProcesses::set_paused(ProcessId process, bool paused) {
  Child& child = processes_[process];
  if (child.pid == 0) return;
  ::kill(child.pid, paused ? SIGSTOP : SIGCONT);
  child.paused = paused;
}

void PlantProcesses::change_disk(ProcessId replica, DiskChange change) {
  const std::string& name = plant_.processes[replica].name;
  const fs::path disk = runtime::data_path(dir_, name);
  const fs::path saved = dir_ / ("saved-" + name);
  if (change == DiskChange::worn) throw std::invalid_argument("only a simulated disk can be worn");
  if (change == DiskChange::corrupt) return scribble_on(disk);
  fs::remove_all(change == DiskChange::save ? saved : disk);
  if (change == DiskChange::old && fs::exists(saved)) fs::copy(saved, disk, fs::copy_options::recursive);
  if (change == DiskChange::save) {
    const bool paused = processes_[replica].paused;
    set_paused(replica, true);  // so that the copy is of one moment
    fs::copy(disk, saved, fs::copy_options::recursive);
    set_paused(replica, paused);
  }
}

std::vector<ProcessId> PlantProcesses::crashed() const {
  std::vector<ProcessId> dead;
  for (ProcessId id = 0; id < processes_.size(); ++id) {
    if (alive(id) && usage_of(processes_[id].pid).peak_rss_mib == 0) dead.push_back(id);
  }
  return dead;
}

Usage PlantProcesses::usage() const {
  Usage total = usage_of(up_);
  total.cpu_seconds += cpu_of_the_dead_;
  for (const Child& child : processes_) {
    if (child.pid != 0) total += usage_of(child.pid);
  }
  return total;
}

// Without real-time priority it counts a fifth more.
double PlantProcesses::load_seconds() const {
  double seconds = cpu_of_the_dead_;
  for (const Child& child : processes_)
    seconds += child.pid != 0 ? std::chrono::duration<double>(cpu_time_of(child.pid)).count() : 0;
  const auto is_real_time = [](const Child& child) {
    return child.pid != 0 && sched_getscheduler(child.pid) == SCHED_RR;
  };
  return std::ranges::any_of(processes_, is_real_time) ? seconds : 1.2 * seconds;
}

}  // namespace fabric::lab
