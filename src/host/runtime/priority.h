// Real-time scheduling, where the process is allowed it. Without it a busy host delays media by whole frames.
#pragma once

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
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

// What a thread on a take's path can have with no right at all, for itself and those that it starts. From
// Linux 6.12, the thread that asks for shorter turns goes first. It changes nothing in real time.
inline void run_promptly() {
  constexpr std::uint64_t kTurnNs = 300'000;
  struct {  // sched_attr, which the C library does not declare
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime, deadline, period;
  } attributes{.size = sizeof attributes,
               .policy = SCHED_OTHER,
               .nice = getpriority(PRIO_PROCESS, static_cast<id_t>(gettid())),
               .runtime = kTurnNs};
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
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
