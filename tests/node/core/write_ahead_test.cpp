#include "node/core/write_ahead.h"

#include <gtest/gtest.h>

#include "control/timing.h"

namespace fabric {
namespace {

Nanos settled(Nanos stall) {
  WriteAhead ahead;
  for (LocalTime now; now < LocalTime{1s}; now += 5ms) ahead.follow(now, stall, stall);
  return ahead.used();
}

TEST(WriteAhead, GrowsOnlyWithStallsThatThreatenFrames) {
  EXPECT_EQ(settled(0ms), kWriteAhead);
  EXPECT_EQ(settled(6ms), kWriteAhead);
  EXPECT_EQ(settled(12ms), 20ms);
  EXPECT_EQ(settled(30ms), 34ms);
  EXPECT_EQ(settled(5s), 40ms);
}

TEST(WriteAhead, StaysWithinTheRingAtAnyRate) {
  WriteAhead ahead;
  ahead.inherit(40ms, 40ms);
  EXPECT_EQ(ahead.used_at({120, 1}), 40ms);
  EXPECT_LT(ahead.used_at({240, 1}), (kOutputFramesKept - 2) * frame_period({240, 1}));
}

TEST(WriteAhead, OutlastsALullAndThenGoesBack) {
  WriteAhead ahead;
  LocalTime now;
  const auto after = [&](Nanos length, Nanos stall) {
    for (const LocalTime end = now + length; now < end; now += 5ms) ahead.follow(now, stall, stall);
    return ahead.used();
  };
  EXPECT_EQ(after(1s, 12ms), 20ms);
  EXPECT_GT(after(2s, 0ms), 16ms);
  EXPECT_EQ(after(6s, 0ms), kWriteAhead);
}

TEST(WriteAhead, StaysAheadOnAHostThatStallsNowAndThen) {
  WriteAhead ahead;
  LocalTime now;
  const auto after = [&](Nanos length, Nanos longest) {
    for (const LocalTime end = now + length; now < end; now += 5ms) ahead.follow(now, 0ms, longest);
    return ahead.used();
  };
  EXPECT_EQ(after(14s, 31ms), kWriteAhead);  // those of its own start
  EXPECT_EQ(after(5s, 0ms), kWriteAhead);
  EXPECT_EQ(after(10s, 31ms), kWriteAhead);  // one may be an accident
  EXPECT_EQ(after(40s, 0ms), kWriteAhead);
  EXPECT_EQ(after(5s, 14ms), 35ms);
  EXPECT_EQ(after(100s, 0ms), 35ms);
  EXPECT_EQ(after(40s, 0ms), kWriteAhead);
  EXPECT_EQ(after(10s, 31ms), kWriteAhead);
}

TEST(WriteAhead, IsPromisedForLongerThanAReportPeriodBeforeItIsUsed) {
  WriteAhead ahead;
  std::optional<LocalTime> promised;
  for (LocalTime now; ahead.used() == kWriteAhead && now < LocalTime{2s}; now += 5ms) {
    ahead.follow(now, now < LocalTime{500ms} ? 0ms : 12ms, 12ms);
    if (!promised && ahead.promised() > kWriteAhead) promised = now;
    ASSERT_LE(ahead.used(), ahead.promised());
    if (ahead.used() > kWriteAhead) {
      EXPECT_GT(now - *promised, timing::kReportPeriod);
    }
  }
  EXPECT_EQ(ahead.used(), 20ms);
}

}  // namespace
}  // namespace fabric
