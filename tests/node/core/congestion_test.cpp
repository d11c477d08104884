#include "node/core/congestion.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

class CongestionTest : public testing::Test {
 protected:
  // Flow 1 comes every 10 ms, this late, on routes with 16 ms of slack.
  void arrive(Nanos late, Nanos length, Nanos growth = 0ms) {
    for (const PlantTime end = now + length; now < end; now += 10ms, late += growth) {
      congestion.note(now, 1, late, 16ms);
      congestion.review(now);
    }
  }

  Congestion congestion;
  PlantTime now{1000s};
};

TEST_F(CongestionTest, MediaThatIsLateButPlaysIsNoQueue) {
  arrive(15ms, 5s);
  EXPECT_FALSE(congestion.has(1));
}

TEST_F(CongestionTest, NorIsAStallNowAndThen) {
  for (int i = 0; i < 20; ++i) {
    arrive(200ms, 10ms);
    ASSERT_FALSE(congestion.has(1));
    arrive(0ms, 500ms);
  }
}

TEST_F(CongestionTest, NorIsAPathThatHasGrownLonger) {
  arrive(70ms, 5s);
  EXPECT_FALSE(congestion.has(1));
}

TEST_F(CongestionTest, AQueueConcernsOneFlowUntilASecondAfterItEnds) {
  arrive(17ms, 80ms, 2ms);
  EXPECT_TRUE(congestion.has(1));
  EXPECT_FALSE(congestion.has(2));
  arrive(0ms, 900ms);
  EXPECT_TRUE(congestion.has(1));
  arrive(0ms, 200ms);
  EXPECT_FALSE(congestion.has(1));
}

TEST_F(CongestionTest, AQueueEndsOnceMediaIsNoLaterThanBeforeIt) {
  for (const Nanos before : {0ms, 10ms}) {
    congestion = {};
    arrive(before, 3s);
    arrive(17ms, 80ms, 2ms);
    ASSERT_TRUE(congestion.has(1));
    arrive(10ms, 5s);
    EXPECT_EQ(congestion.has(1), before == 0ms);
  }
  arrive(14ms, 40ms);
  EXPECT_TRUE(congestion.has(1));
  arrive(17ms, 10ms);
  arrive(10ms, 55s);
  EXPECT_TRUE(congestion.has(1)) << "trying has cost a frame";
  arrive(10ms, 10s);
  EXPECT_FALSE(congestion.has(1));
}

TEST_F(CongestionTest, WhatAClockSawWhileItWasAheadDoesNotComeBack) {
  now += 5s;
  arrive(5s, 200ms, 10ms);
  now -= 5s;
  arrive(0ms, 2s);
  for (int i = 0; i < 500; ++i) {
    arrive(0ms, 10ms);
    ASSERT_FALSE(congestion.has(1));
  }
}

TEST_F(CongestionTest, ItsReturnIsCaughtWhileMediaStillPlaysButNotForEver) {
  arrive(17ms, 80ms, 2ms);
  arrive(0ms, 2s);
  arrive(9ms, 40ms);
  EXPECT_TRUE(congestion.has(1));
  arrive(0ms, 12s);
  arrive(9ms, 1s);
  EXPECT_FALSE(congestion.has(1));
}

}  // namespace
}  // namespace fabric
