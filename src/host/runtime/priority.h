// Real-time scheduling, where the process is allowed it. Without it a busy host delays media by whole frames.
#pragma once

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace fabric::runtime {

// `takes` is for threads that are on a take's path and do little. The one that watches over them is
// `ranking`.
enum class Urgency { control = 1, media = 2, takes = 3, ranking = 4, witness = 9 };

// For this thread and those that it starts. False without root, CAP_SYS_NICE or an rtprio limit.
inline bool run_in_real_time(Urgency urgency) {
  const sched_param priority{static_cast<int>(urgency)};
  return pthread_setschedparam(pthread_self(), SCHED_RR, &priority) == 0;
}

// Back to ordinary scheduling.
inline void run_in_turn() {
  const sched_param priority{};
  pthread_setschedparam(pthread_self(), SCHED_OTHER, &priority);
}

// For a thread that answers queries, which must never hold up a take. On Linux, niceness belongs to the
// thread.
inline void run_in_background() {
  constexpr int kNiceness = 10;
  thread_local bool lowered = false;
  if (std::exchange(lowered, true)) return;
  run_in_turn();
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + kNiceness);
}

}  // namespace fabric::runtime
