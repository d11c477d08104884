#include "host/runtime/brake.h"

#include <gtest/gtest.h>

namespace fabric::runtime {
namespace {

class Braking : public testing::Test {
 protected:
  // Turns that are 2 ms apart but for their lateness. Returns the last answer.
  bool run(Nanos length, Nanos late) {
    bool on = false;
    for (const TrueTime end = now + length; now < end;) on = brake.woke(now += 2ms + late, late);
    return on;
  }

  Brake brake;
  TrueTime now{1h};
};

TEST_F(Braking, StallsAndPausesDoNotCount) {
  for (int i = 0; i < 20; ++i) {
    run(1s, 3ms);
    run(200ms, 40ms);
    run(1s, 0ms);
    run(1min, 1min);
  }
  EXPECT_EQ(brake.uses(), 0);
}

TEST_F(Braking, AnOverloadCountsWithinASecondAndRealTimeIsTriedAgainSoon) {
  EXPECT_TRUE(run(1s, 30ms));
  EXPECT_TRUE(run(1s, 0ms));
  EXPECT_FALSE(run(1s, 0ms));
  run(10s, 30ms);
  EXPECT_EQ(brake.uses(), 5);
}

}  // namespace
}  // namespace fabric::runtime
