#include "base/io/lending_mutex.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <thread>

#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

// The kernel's own figure, which unlike sched_getparam counts what is lent. It is negative in real time.
int effective_priority() {
  constexpr int kField = 18;
  std::ifstream status("/proc/thread-self/stat");
  std::string field;
  for (int read = 0; read < kField; ++read) status >> field;
  return std::stoi(field);
}

TEST(LendingMutex, AnOrdinaryHolderRunsInRealTimeWhileMediaWaitsForIt) {
  LendingMutex mutex;
  std::promise<bool> allowed;
  std::jthread media;
  std::unique_lock held(mutex);
  media = std::jthread([&] {
    allowed.set_value(run_in_real_time(Urgency::media));
    const std::lock_guard lock(mutex);
  });
  if (!allowed.get_future().get()) GTEST_SKIP() << "real-time scheduling is not allowed";
  for (const TrueTime until = true_now() + 10s; effective_priority() >= 0 && true_now() < until;)
    std::this_thread::yield();
  EXPECT_EQ(effective_priority(), -1 - static_cast<int>(Urgency::media));
  held.unlock();
  EXPECT_GE(effective_priority(), 0);
}

}  // namespace
}  // namespace fabric::runtime
