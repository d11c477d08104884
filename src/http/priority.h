// For threads that build answers to queries, which must never hold up a take.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace fabric::http {

// On Linux, niceness belongs to the thread.
inline void lower_priority_once() {
  constexpr int kNiceness = 10;
  thread_local bool lowered = false;
  if (std::exchange(lowered, true)) return;
  const auto thread = static_cast<id_t>(gettid());
  const sched_param ordinary{};
  sched_setscheduler(0, SCHED_OTHER, &ordinary);
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + kNiceness);
}

}  // namespace fabric::http
