// Which CPUs a process's threads run on.
#pragma once

#include <sched.h>
#include <unistd.h>

#include <optional>
#include <span>
#include <vector>

#include "base/time/instant.h"

namespace fabric::runtime {

// The CPUs that this thread may use.
std::vector<int> allowed_cpus();

// None if the process has ended.
std::vector<pid_t> threads_of(pid_t process);

// Moves every thread of a process to `cpus`, and so any that they start. Does nothing if there are none.
void keep_to(std::span<const int> cpus, pid_t process = getpid());

// For the calling thread alone.
void keep_self_to(std::span<const int> cpus);
void keep_on(int cpu);
void keep_off(int cpu);

// Keeps a thread on one CPU, unless that CPU proves too busy for it.
class Pin {
 public:
  // For the calling thread, from its first wake-up. It will never run on `avoided`.
  explicit Pin(int cpu, std::optional<int> avoided = {});

  // Tells how late one wake-up was, and how much of `anywhere` the plant uses. After a late one, the thread
  // may run anywhere for a moment. On a crowded host it always may, since waiting costs more than a cold
  // cache.
  void woke(TrueTime now, Nanos late, double share = 0);

  const cpu_set_t& anywhere() const { return anywhere_; }
  bool crowded() const { return crowded_; }
  std::uint64_t releases() const { return releases_; }

 private:
  cpu_set_t anywhere_{};
  cpu_set_t here_{};
  TrueTime free_until_ = TrueTime::min();
  std::optional<bool> pinned_;
  bool crowded_ = false;
  std::uint64_t releases_ = 0;
};

}  // namespace fabric::runtime
