// The processes that `up` has started. They die with it, however it dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "host/runtime/system.h"

namespace fabric::launch {

class Children {
 public:
  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children() { stop(); }

  // The child's output is appended to `log`.
  pid_t start(const std::string& name, const std::vector<std::string>& argv,
              const std::filesystem::path& log);

  // Looks after a process that took over from one of these. Unless it is a descendant, its exit code is not
  // known.
  void adopt(const std::string& name, pid_t pid, const std::filesystem::path& log);

  // It is expected to end by itself, and is killed if it has not after `grace`. Neither is reported.
  void dismiss(const std::string& name, std::optional<std::chrono::seconds> grace);

  bool runs(const std::string& name) const;
  bool empty() const { return running_.empty(); }

  struct Ending {
    std::string account;  // who ended, how, and its last words
    bool clean = false;
    std::string name;
    bool killed = false;
  };

  // Those that have ended since the last call.
  std::vector<Ending> reap();

  // Asks all to stop, paused ones too, and kills those that do not.
  std::vector<Ending> stop();

 private:
  struct Child {
    std::string name;
    pid_t pid = 0;
    std::filesystem::path log;
    std::uintmax_t log_start = 0;
    std::optional<std::chrono::steady_clock::time_point> dismissed_by;
    runtime::Descriptor ended{-1};  // of one that is adopted
  };

  std::vector<Child> running_;
};

// Runs `clean_up` in a process of its own when this object goes, or its process is killed.
// Make it before starting any thread.
class Janitor {
 public:
  explicit Janitor(const std::function<void()>& clean_up);
  Janitor(const Janitor&) = delete;
  Janitor& operator=(const Janitor&) = delete;
  ~Janitor();

 private:
  pid_t pid_ = 0;
  runtime::Descriptor lifeline_;
};

}  // namespace fabric::launch
