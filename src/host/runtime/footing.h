// Where and how urgently the threads run that move media beside the machine's.
#pragma once

#include <sched.h>
#include <sys/prctl.h>

#include <optional>

#include "host/runtime/priority.h"

namespace fabric::runtime {

// They may use every CPU that the process began with, even if the machine's thread is pinned later. In real
// time they rank below that thread, which keeps the clocks and the links alive.
class Footing {
 public:
  Footing() : real_time_(sched_getscheduler(0) == SCHED_RR) { sched_getaffinity(0, sizeof cpus_, &cpus_); }

  std::size_t cpus() const { return CPU_COUNT(&cpus_); }

  // These are for the calling thread. The second costs nothing unless something has changed.
  void take() const {
    sched_setaffinity(0, sizeof cpus_, &cpus_);
    prctl(PR_SET_TIMERSLACK, 1);
  }
  void hurry(bool on) const {
    thread_local std::optional<bool> hurried;
    if (real_time_ && std::exchange(hurried, on) != on)
      on ? void(run_in_real_time(Urgency::control)) : run_in_turn();
  }

 private:
  bool real_time_;
  cpu_set_t cpus_{};
};

}  // namespace fabric::runtime
