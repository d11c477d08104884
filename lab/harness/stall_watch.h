// Finds the times at which the host kept a plant from running, without asking the plant.
#pragma once

#include <sys/types.h>

#include <mutex>
#include <thread>
#include <vector>

#include "lab/judge/evidence.h"

namespace fabric::lab {

// One thread on each CPU notices if that CPU is taken away, as by a hypervisor. Another reads from the kernel
// how long the plant's ordinary threads waited for a CPU while other programs had it. A process that is slow
// by its own work, or waits for the plant's other processes or the judge, is no stall.
class StallWatch {
 public:
  // With `any`, every thread's wait for a CPU counts, whoever had it.
  enum class Waits : std::uint8_t { for_strangers, any };

  StallWatch(std::vector<pid_t> processes, Waits waits);

  void follow(pid_t process);
  std::vector<Window> finish();

 private:
  void probe(const std::stop_token& stop, int cpu);
  void read_queues(const std::stop_token& stop);
  std::vector<pid_t> followed();
  void note(Window stall);

  Waits waits_;
  std::mutex mutex_;  // for the next two
  std::vector<pid_t> processes_;
  std::vector<Window> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace fabric::lab
