#include <thread>

#include "host/runtime/priority.h"
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

// The kernel's word, since the C library remembers only what this thread was last told.
bool outranks_media() {
  sched_param priority{};
  sched_getparam(0, &priority);
  return priority.sched_priority > static_cast<int>(runtime::Urgency::media);
}

bool comes_true(const std::function<bool()>& condition) {
  for (int i = 0; i < 30'000 && !condition(); ++i) std::this_thread::sleep_for(1ms);
  return condition();
}

// While each reading of the clock adds 100 ms, the reader seems starved, though there is nothing to read.
TEST(Crew, OutranksMediaOnlyWhileAReaderIsHeldUp) {
  if (!runtime::run_in_real_time(runtime::Urgency::control)) GTEST_SKIP() << "no real-time scheduling";
  runtime::run_in_turn();
  Stage stage;
  Nanos passed{0};
  std::atomic<Nanos> step{0ns};
  stage.judge().enlist();
  stage.judge().watch([&] { return stage.due(0) + (passed += step); }, 1);
  EXPECT_FALSE(outranks_media());
  step = 100ms;
  EXPECT_TRUE(comes_true(outranks_media));
  step = 400us;
  EXPECT_TRUE(comes_true([] { return !outranks_media(); }));
  stage.finish();
  runtime::run_in_turn();
}

}  // namespace
}  // namespace fabric::lab
