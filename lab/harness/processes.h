// The real processes of one plant and their folder. Nothing outlives this, nor the lab if it is killed.
#pragma once

#include <sys/types.h>

#include "app/launch/children.h"
#include "host/runtime/pin.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

class PlantProcesses {
 public:
  PlantProcesses(const Plant& plant, const std::filesystem::path& keep);
  ~PlantProcesses();
  PlantProcesses(const PlantProcesses&) = delete;
  PlantProcesses& operator=(const PlantProcesses&) = delete;

  void launch(const RealOptions& options, std::uint64_t seed);
  bool found();  // whether `up` has listed its processes; throws if it has given up

  const std::filesystem::path& dir() const { return dir_; }
  const std::filesystem::path& keep_dir() {
    temporary_ = false;
    return dir_;
  }
  const std::string& url(ProcessId process) const { return processes_[process].url; }
  pid_t pid(ProcessId process) const { return processes_[process].pid; }
  bool alive(ProcessId process) const { return processes_[process].pid != 0; }

  void forget(ProcessId process) { processes_[process].pid = 0; }  // it is removed, and ends by itself
  void start(ProcessId process);
  void kill(ProcessId process);
  pid_t start_successor(ProcessId node);
  void replace(ProcessId node, pid_t successor) { processes_[node].pid = successor; }
  void kill_all();  // without waiting
  void set_paused(ProcessId process, bool paused);
  void change_disk(ProcessId replica, DiskChange change);
  std::vector<ProcessId> crashed() const;
  Usage usage() const;
  double load_seconds() const;

 private:
  struct Child {
    pid_t pid = 0;
    bool paused = false;
    std::vector<std::string> argv;
    std::string url;
  };

  pid_t start_as_up_would(const std::string& name, const std::vector<std::string>& argv);

  const Plant& plant_;
  std::vector<int> plants_cpus_ = runtime::allowed_cpus();
  std::filesystem::path dir_;
  bool temporary_;
  launch::Children children_;  // `up`, and those started again
  pid_t up_ = 0;
  std::vector<Child> processes_;
  double cpu_of_the_dead_ = 0;
};

}  // namespace fabric::lab
