#include "host/runtime/precedence.h"

#include <gtest/gtest.h>

#include <future>

#include "host/runtime/priority.h"
#include "host/runtime/system.h"

namespace fabric::runtime {
namespace {

Urgency urgency_now() {
  sched_param priority{};
  sched_getparam(0, &priority);
  return static_cast<Urgency>(priority.sched_priority);
}

void use_cpu_for(Nanos length) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return to_nanos(time);
  };
  for (const Nanos end = used() + length; used() < end;) {
  }
}

// The times are made up, so the result does not depend on how busy the host is.
TEST(Precedence, AReplicaGoesBeforeMediaOnlyWhileItKeepsToItsShare) {
  const auto urgencies =
      std::async(std::launch::async, []() -> std::vector<Urgency> {
        if (!run_in_real_time(Urgency::ranking)) return {};
        run_in_real_time(Urgency::media);
        Precedence precedence;
        std::vector<Urgency> seen;
        TrueTime now{1h};
        for (const auto& [work, elapsed] : {std::pair(0ms, 0ms), {10ms, 10ms}, {300ms, 10ms}, {0ms, 900ms}}) {
          use_cpu_for(work);
          precedence.review(now += elapsed);
          seen.push_back(urgency_now());
        }
        return seen;
      }).get();
  if (urgencies.empty()) GTEST_SKIP() << "real-time scheduling is not allowed";
  EXPECT_EQ(urgencies, (std::vector{Urgency::ranking, Urgency::ranking, Urgency::media, Urgency::ranking}));
}

}  // namespace
}  // namespace fabric::runtime
