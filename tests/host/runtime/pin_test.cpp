#include "host/runtime/pin.h"

#include <gtest/gtest.h>

#include <future>

namespace fabric::runtime {
namespace {

TEST(Pin, OtherThreadsKeepToTheSpareCpusWhileOneHasItsOwn) {
  const std::vector<int> all = allowed_cpus();
  const std::vector spare{all.back()};
  std::promise<void> moved;
  auto other = std::async(std::launch::async, [&] {
    moved.get_future().wait();
    return allowed_cpus();
  });
  Pin pin(all.front());
  keep_to(spare);
  pin.woke(TrueTime{}, 0ns);
  moved.set_value();
  EXPECT_EQ(other.get(), spare);
  EXPECT_EQ(allowed_cpus(), std::vector{all.front()});

  pin.woke(TrueTime{}, 7ms);
  EXPECT_EQ(allowed_cpus(), all);
  EXPECT_EQ(pin.releases(), 1);
  pin.woke(TrueTime{} + 1s, 0ns);
  EXPECT_EQ(allowed_cpus(), std::vector{all.front()});
  keep_to(all);
}

TEST(Pin, OnACrowdedHostAThreadRunsAnywhereButOnTheFreeCpu) {
  const std::vector<int> all = allowed_cpus();
  if (all.size() < 2) GTEST_SKIP() << "it needs two CPUs";
  Pin pin(all.front(), all.back());
  pin.woke(TrueTime{}, 0ns, 0.7);
  EXPECT_EQ(allowed_cpus(), std::vector(all.begin(), all.end() - 1));
  pin.woke(TrueTime{} + 1s, 0ns, 0.55);
  EXPECT_TRUE(pin.crowded());
  pin.woke(TrueTime{} + 2s, 0ns, 0.4);
  EXPECT_EQ(allowed_cpus(), std::vector{all.front()});
  keep_to(all);
}

}  // namespace
}  // namespace fabric::runtime
