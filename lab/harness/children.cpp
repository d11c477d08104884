#include "lab/harness/children.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <boost/json/value_to.hpp>
#include <csignal>
#include <fstream>

#include "faults/json_fields.h"
#include "lab/harness/files.h"
#include "lab/harness/usage.h"
#include "runtime/layout.h"
#include "runtime/system.h"

namespace fabric::lab {
namespace {

namespace fs = std::filesystem;

constexpr int kLongestExitMs = 10'000;

pid_t spawn(std::vector<std::string> argv, const fs::path& log) {
  std::vector<char*> words;
  words.reserve(argv.size() + 1);
  for (auto& word : argv) words.push_back(word.data());
  words.push_back(nullptr);
  const runtime::Descriptor output{runtime::checked(
      open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "cannot write " + log.string())};
  const pid_t pid = runtime::checked(fork(), "cannot start " + argv[0]);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(words[0], words.data());
  _exit(127);
}

// Returns once the process has let go of its ports and files. It need not be our own child.
void end_process(pid_t pid, int signal) {
  const runtime::Descriptor handle{static_cast<int>(syscall(SYS_pidfd_open, pid, 0))};
  if (::kill(pid, signal) != 0) return;
  pollfd ended{.fd = handle.get(), .events = POLLIN};
  poll(&ended, 1, kLongestExitMs);
  waitpid(pid, nullptr, WNOHANG);
}

void scribble_on(const fs::path& folder) {
  for (const auto& file : fs::recursive_directory_iterator(folder)) {
    if (file.is_regular_file()) write_file(file, std::string(file.file_size(), '\x5A'));
  }
}

}  // namespace

Children::Children(const Plant& plant, const fs::path& keep)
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

Children::~Children() {
  for (const Child& child : processes_) {
    if (child.pid != 0) ::kill(child.pid, SIGKILL);
  }
  if (up_ != 0) end_process(up_, SIGTERM);
  std::error_code ignored;
  if (temporary_) fs::remove_all(dir_, ignored);
}

void Children::launch(const RealOptions& options, std::uint64_t seed) {
  if (!fs::exists(options.fabric)) throw std::runtime_error(options.fabric.string() + " has not been built");
  const int base_port = options.base_port != 0 ? options.base_port : runtime::find_base_port(plant_);
  up_ = spawn({options.fabric, "up", options.plant_file, "--dir", dir_, "--base-port",
               std::to_string(base_port), "--seed", std::to_string(seed), "--test-signal"},
              dir_ / "up.log");
}

bool Children::found() {
  if (waitpid(up_, nullptr, WNOHANG) == up_) {
    up_ = 0;
    throw std::runtime_error("the plant did not start:\n" + read_file(dir_ / "up.log"));
  }
  if (!fs::exists(dir_ / "plant.json")) return false;
  const auto listing = parse_json(read_file(dir_ / "plant.json"));
  for (const auto& entry : listing.at("processes").as_array()) {
    processes_[plant_.process_ids.at(value_to<std::string>(entry.at("name")))] = {
        .pid = value_to<pid_t>(entry.at("pid")),
        .argv = value_to<std::vector<std::string>>(entry.at("argv")),
        .url = value_to<std::string>(entry.at("url"))};
  }
  return true;
}

void Children::start(ProcessId process) {
  Child& child = processes_[process];
  if (child.pid == 0) child.pid = spawn(child.argv, runtime::log_path(dir_, plant_.processes[process].name));
}

void Children::kill(ProcessId process) {
  Child& child = processes_[process];
  if (child.pid == 0) return;
  cpu_of_the_dead_ += usage_of(child.pid).cpu_seconds;
  end_process(std::exchange(child.pid, 0), SIGKILL);
  child.paused = false;
}

void Children::set_paused(ProcessId process, bool paused) {
  Child& child = processes_[process];
  if (child.pid == 0) return;
  ::kill(child.pid, paused ? SIGSTOP : SIGCONT);
  child.paused = paused;
}

void Children::change_disk(ProcessId replica, DiskChange change) {
  const std::string& name = plant_.processes[replica].name;
  const fs::path disk = runtime::data_path(dir_, name);
  const fs::path saved = dir_ / ("saved-" + name);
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

Usage Children::usage() const {
  Usage total = usage_of(up_);
  total.cpu_seconds += cpu_of_the_dead_;
  for (const Child& child : processes_) {
    const Usage usage = child.pid == 0 ? Usage{} : usage_of(child.pid);
    total.cpu_seconds += usage.cpu_seconds;
    total.peak_rss_mib += usage.peak_rss_mib;
  }
  return total;
}

}  // namespace fabric::lab
