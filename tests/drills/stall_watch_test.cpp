#include "lab/harness/stall_watch.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <list>

#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "lab/harness/usage.h"

namespace fabric::lab {
namespace {

// A process that wants one CPU all the time.
class Spinner {
 public:
  explicit Spinner(int cpu) : pid_(fork()) {
    if (pid_ != 0) return;
    runtime::keep_to({&cpu, 1});
    runtime::run_in_turn();
    alarm(10);
    while (true) getppid();
  }
  ~Spinner() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  pid_t pid() const { return pid_; }

 private:
  pid_t pid_;
};

struct Second {
  Nanos stalled{0};
  Nanos used{0};  // by the eight
};

// In which eight processes take turns on one CPU, and the first `in_plant` of them are the plant.
Second watch_second(std::size_t in_plant, StallWatch::Waits waits = StallWatch::Waits::for_strangers) {
  const std::vector<int> cpus = runtime::allowed_cpus();
  runtime::keep_to({&cpus.back(), 1});
  std::list<Spinner> spinners;
  std::vector<pid_t> pids;
  while (spinners.size() < 8) pids.push_back(spinners.emplace_back(cpus.back()).pid());
  StallWatch watch({pids.data(), pids.data() + in_plant}, waits);
  Second second;
  for (const pid_t pid : pids) second.used -= cpu_time_of(pid);
  std::this_thread::sleep_for(1s);
  for (const pid_t pid : pids) second.used += cpu_time_of(pid);
  for (const Window& stall : watch.finish()) second.stalled += stall.until - stall.from;
  runtime::keep_to(cpus);
  return second;
}

TEST(StallWatch, APlantThatWaitsForOtherProgramsIsStalled) { EXPECT_GT(watch_second(1).stalled, 200ms); }

TEST(StallWatch, APlantThatWaitsForItselfIsNot) {
  const Second second = watch_second(8);
  if (second.used < 950ms) GTEST_SKIP() << "other programs used that CPU";
  EXPECT_LT(second.stalled, 400ms);
}

TEST(StallWatch, ButItIsHeldUp) { EXPECT_GT(watch_second(8, StallWatch::Waits::any).stalled, 200ms); }

}  // namespace
}  // namespace fabric::lab
