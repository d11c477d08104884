#include "app/launch/children.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "app/launch/timing.h"
#include "host/runtime/local_socket.h"

namespace fabric::launch {
namespace {

using runtime::checked;
using runtime::Descriptor;

constexpr int kCannotRun = 127;

std::string last_line(const std::filesystem::path& log, std::uintmax_t from) {
  std::ifstream file(log);
  file.seekg(static_cast<std::streamoff>(from));
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

// A service may have these two for its routers. The other roles read far more from outside, and get neither.
void withhold_routers_privileges(char* const* argv) {
  const bool router = argv[1] != nullptr && std::string_view(argv[1]) == "router";
  if (router || prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_IS_SET, CAP_BPF, 0, 0) != 1) return;
  for (const int capability : {CAP_BPF, CAP_NET_ADMIN})
    prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_LOWER, capability, 0, 0);
}

[[noreturn]] void become(char* const* argv, int output, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // so that a terminal's Ctrl-C reaches only the parent, which then stops it
  withhold_routers_privileges(argv);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  if (getppid() == parent) execv(argv[0], argv);
  // Only what is safe between fork and exec.
  for (const std::string_view part :
       std::initializer_list<const char*>{"cannot start ", argv[0], ": ", strerrordesc_np(errno), "\n"})
    std::ignore = write(STDERR_FILENO, part.data(), part.size());
  _exit(kCannotRun);
}

}  // namespace

pid_t Children::start(const std::string& name, const std::vector<std::string>& argv,
                      const std::filesystem::path& log) {
  std::filesystem::create_directories(log.parent_path());
  const Descriptor output(checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                                  "cannot open " + log.string()));
  const std::uintmax_t log_start = std::filesystem::file_size(log);
  std::vector<char*> words;
  words.reserve(argv.size() + 1);
  for (const std::string& word : argv) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  const pid_t parent = getpid();
  const pid_t pid = checked(fork(), "cannot start " + name);
  if (pid == 0) become(words.data(), output.get(), parent);
  running_.push_back({name, pid, log, log_start});
  return pid;
}

void Children::adopt(const std::string& name, pid_t pid, const std::filesystem::path& log) {
  running_.push_back(
      {name, pid, log, std::filesystem::file_size(log), std::nullopt, runtime::watch_process(pid)});
}

void Children::dismiss(const std::string& name, std::optional<std::chrono::seconds> grace) {
  const auto by =
      grace ? std::chrono::steady_clock::now() + *grace : std::chrono::steady_clock::time_point::max();
  for (Child& child : running_) {
    if (child.name == name) child.dismissed_by = std::min(by, child.dismissed_by.value_or(by));
  }
}

bool Children::runs(const std::string& name) const {
  return std::ranges::count(running_, name, &Child::name) != 0;
}

std::vector<Children::Ending> Children::reap() {
  std::vector<Ending> endings;
  std::erase_if(running_, [&](const Child& child) {
    int status = 0;
    if (child.dismissed_by && std::chrono::steady_clock::now() > *child.dismissed_by)
      kill(child.pid, SIGKILL);
    const pid_t reaped = waitpid(child.pid, &status, WNOHANG);
    if (reaped == 0 || (reaped < 0 && child.ended.get() >= 0 && !runtime::is_readable(child.ended.get())))
      return false;
    if (child.dismissed_by) return true;
    const std::string how =
        WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : fmt::format("exit code {}", WEXITSTATUS(status));
    endings.push_back({fmt::format("{} ended ({}); {} ends: {}", child.name, how, child.log.string(),
                                   last_line(child.log, child.log_start)),
                       status == 0, child.name, WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL});
    return true;
  });
  return endings;
}

std::vector<Children::Ending> Children::stop() {
  for (const Child& child : running_) {
    kill(child.pid, SIGTERM);
    kill(child.pid, SIGCONT);
  }
  std::vector<Ending> endings;
  for (const auto deadline = std::chrono::steady_clock::now() + timing::kTimeToExit; !running_.empty();) {
    if (std::chrono::steady_clock::now() > deadline) {
      for (const Child& child : running_) kill(child.pid, SIGKILL);
    }
    std::this_thread::sleep_for(5ms);
    std::ranges::move(reap(), std::back_inserter(endings));
  }
  return endings;
}

Janitor::Janitor(const std::function<void()>& clean_up) {
  int ends[2];
  checked(pipe2(ends, O_CLOEXEC), "cannot open a pipe");
  const Descriptor watched(ends[0]);
  lifeline_ = Descriptor(ends[1]);
  pid_ = checked(fork(), "cannot start a process");
  if (pid_ != 0) return;

  setsid();  // to outlive a kill of the whole process group
  close(lifeline_.get());
  char never = 0;
  while (read(watched.get(), &never, 1) < 0 && errno == EINTR) continue;
  clean_up();
  _exit(0);
}

Janitor::~Janitor() {
  lifeline_ = Descriptor();
  waitpid(pid_, nullptr, 0);
}

}  // namespace fabric::launch
