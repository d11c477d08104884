// Which CPUs a process's threads run on.
#pragma once

#include <sched.h>
#include <unistd.h>

#include <span>
#include <vector>

#include "host/runtime/idleness.h"

namespace fabric::runtime {

// The CPUs that this thread may use.
std::vector<int> allowed_cpus();

// None if the process has ended.
std::vector<pid_t> threads_of(pid_t process);

// Moves every thread of a process to `cpus`, and so any that they start. Does nothing if there are none.
void keep_to(std::span<const int> cpus, pid_t process = getpid());

// Keeps a thread on one CPU, unless that CPU proves too busy for it.
class Pin {
 public:
  // For the calling thread, from its first wake-up.
  explicit Pin(int cpu);

  // Tells how late one wake-up was. After a late one, the thread may run anywhere for a moment, unless
  // the other CPUs are full too: moving would then only add to the load.
  void woke(TrueTime now, Nanos late);

  std::uint64_t releases() const { return releases_; }

 private:
  cpu_set_t anywhere_{};
  cpu_set_t here_{};
  Idleness idleness_{allowed_cpus()};
  TrueTime free_until_ = TrueTime::min();
  bool pinned_ = false;
  std::uint64_t releases_ = 0;
};

}  // namespace fabric::runtime
