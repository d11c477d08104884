#include "mesh/strain_gauge.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

class Gauge : public testing::Test {
 protected:
  Gauge() { run(3s, 0ms); }

  void turn(Nanos late) {
    gauge.expect_turn(now + sleep);
    now += sleep + late;
    worst = std::max(worst, gauge.begin_turn(now, share, kernel_share));
  }

  void run(Nanos length, Nanos late) {
    for (const LocalTime end = now + length; now < end;) turn(late);
  }

  // Returns how long that took.
  Nanos run_until(Strain strain, Nanos late) {
    const LocalTime from = now;
    while (gauge.strain() != strain && now < from + 1min) turn(late);
    return now - from;
  }

  LocalTime now{1h};
  StrainGauge gauge{now};
  Nanos sleep = 4ms;
  double share = 0;
  double kernel_share = 0;
  Strain worst = Strain::none;
};

TEST_F(Gauge, OnePauseOfAnyLengthSetsOffNothing) {
  for (const Nanos pause : {Nanos{50ms}, Nanos{2s}, Nanos{1h}}) {
    turn(pause);
    run(11s, 0ms);
  }
  EXPECT_EQ(worst, Strain::none);
  EXPECT_EQ(gauge.recurring_stall(), 0ms);
}

TEST_F(Gauge, ACpuThatTheKernelFillsIsAnOverloadThoughNoTurnIsLate) {
  kernel_share = 0.8;
  run(5s, 0ms);
  EXPECT_EQ(worst, Strain::none);
  kernel_share = 1;
  EXPECT_LT(run_until(Strain::overloaded, 0ms), 200ms);
  EXPECT_LT(run_until(Strain::saturated, 0ms), 1s);
  kernel_share = 0.5;
  EXPECT_LT(run_until(Strain::none, 0ms), 3s);
}

TEST(NewGauge, SeesThatTheKernelLeavesItFewTurnsFromTheStart) {
  LocalTime now{1h};
  StrainGauge gauge{now};
  for (int turn = 0; turn < 8; ++turn) {
    gauge.expect_turn(now);
    gauge.begin_turn(now += 250ms, 0, 1);
  }
  EXPECT_GE(gauge.strain(), Strain::saturated);
}

TEST_F(Gauge, AnOverloadOutlastsALullUntilThereIsRoom) {
  share = 0.8;
  run(2s, 0ms);  // until that is its usual share
  run_until(Strain::overloaded, 4ms);
  run(5s, 0ms);
  EXPECT_EQ(gauge.strain(), Strain::overloaded);
  share = 0.55;
  EXPECT_LT(run_until(Strain::none, 0ms), 1s);
}

TEST_F(Gauge, CpusAreSaturatedOnlyIfSheddingLeavesThemNoRoom) {
  share = 0.9;
  run(3s, 0ms);
  run_until(Strain::overloaded, 4ms);
  run(200ms, 0ms);
  share = 0.75;
  run(3s, 0ms);
  EXPECT_EQ(worst, Strain::overloaded);
  share = 0.9;
  EXPECT_LT(run_until(Strain::saturated, 0ms), 1500ms);
  share = 0.8;
  EXPECT_LT(run_until(Strain::overloaded, 0ms), 2500ms);
}

TEST_F(Gauge, ABigSalvoEveryTwoSecondsIsNoOverload) {
  for (int salvo = 0; salvo < 20; ++salvo) {
    run(50ms, 5ms);
    run(2s, 0ms);
  }
  EXPECT_EQ(worst, Strain::none);
}

TEST_F(Gauge, ReadingWhatCameInALongSleepIsNoOverload) {
  sleep = 15ms;
  run(10s, 5ms);
  EXPECT_EQ(worst, Strain::none);
  sleep = 10ms;
  EXPECT_LT(run_until(Strain::overloaded, 10ms), 120ms);
}

TEST_F(Gauge, LongStallsWithPunctualTurnsBetweenAreSlow) {
  for (int stall = 0; stall < 20; ++stall) {
    turn(25ms);
    run(100ms, 0ms);
  }
  EXPECT_EQ(worst, Strain::slow);
  EXPECT_EQ(gauge.recurring_stall(), 25ms);
  EXPECT_LT(run_until(Strain::none, 0ms), 3s);
  run(10s, 0ms);
  EXPECT_EQ(gauge.recurring_stall(), 0ms);
}

TEST_F(Gauge, AnOverloadIsSeenSoonAndHeldLongerIfItComesStraightBack) {
  EXPECT_LT(run_until(Strain::overloaded, 5ms), 120ms);
  const Nanos first = run_until(Strain::none, 0ms);
  EXPECT_LT(first, 1100ms);
  run_until(Strain::overloaded, 5ms);
  EXPECT_GT(run_until(Strain::none, 0ms), first + 500ms);
}

TEST_F(Gauge, AnOscillatorThatStepsBackProlongsNothing) {
  run_until(Strain::overloaded, 5ms);
  now -= 10min;
  EXPECT_LT(run_until(Strain::none, 0ms), 1100ms);
}

TEST_F(Gauge, BusyCpusAreFullOnlyIfTheyMakeSomethingLate) {
  share = 0.69;
  run(10s, 0ms);
  EXPECT_EQ(worst, Strain::none);
  turn(5ms);
  run(10s, 0ms);
  EXPECT_EQ(worst, Strain::full);
  EXPECT_EQ(gauge.strain(), Strain::full);
  share = 0.5;
  EXPECT_LT(run_until(Strain::none, 0ms), 700ms);
}

TEST_F(Gauge, BrimmingCpusAreAnOverloadBeforeMostTurnsAreLate) {
  share = 0.8;
  run(3s, 0ms);
  turn(5ms);
  EXPECT_LT(run_until(Strain::overloaded, 0ms), 150ms);
}

TEST_F(Gauge, WhatWasShedStopsComingBackBeforeItOverloadsAgain) {
  run_until(Strain::overloaded, 5ms);
  share = 0.5;
  run_until(Strain::none, 0ms);
  share = 0.78;
  EXPECT_LT(run_until(Strain::full, 0ms), 500ms);
}

TEST_F(Gauge, ARelapseLowersTheMarkForAWhile) {
  share = 0.63;
  run(3s, 0ms);
  run_until(Strain::overloaded, 5ms);
  EXPECT_LT(run_until(Strain::none, 0ms), 1100ms);
  run_until(Strain::overloaded, 5ms);
  EXPECT_LT(run_until(Strain::full, 0ms), 2100ms);
  share = 0.6;
  const Nanos held = run_until(Strain::none, 0ms);
  EXPECT_GT(held, 2s);
  EXPECT_LT(held, 10s);
}

TEST_F(Gauge, ALoweredMarkDoesNotKeepItselfLow) {
  share = 0.63;
  for (int relapse = 0; relapse < 3; ++relapse) {
    run_until(Strain::overloaded, 5ms);
    run(2200ms, 0ms);
  }
  // Its load has ended, and now and then a share of 62% swells and makes a turn late.
  Strain best = Strain::overloaded;
  for (int swell = 0; swell < 10; ++swell) {
    share = 0.68;
    run(1500ms, 0ms);
    turn(5ms);
    run(200ms, 0ms);
    share = 0.62;
    run(1500ms, 0ms);
    best = std::min(best, gauge.strain());
  }
  EXPECT_EQ(best, Strain::none);
}

TEST_F(Gauge, CpusThatHaveLongMadeNothingLateAreNoLongerFull) {
  share = 0.69;
  run_until(Strain::overloaded, 5ms);
  run_until(Strain::full, 0ms);
  EXPECT_LT(run_until(Strain::none, 0ms), 21s);
  share = 0.85;
  worst = Strain::none;
  run(10s, 0ms);
  EXPECT_EQ(worst, Strain::none);
}

TEST_F(Gauge, OnlyAnOverloadThatSheddingDoesNotEndSwampsIt) {
  run(400ms, 5ms);
  run(10s, 0ms);
  EXPECT_EQ(worst, Strain::overloaded);
  EXPECT_LT(run_until(Strain::swamped, 5ms), 700ms);
  EXPECT_LT(run_until(Strain::none, 0ms), 2s);
}

TEST_F(Gauge, TheTurnsOnTimeAfterEachSkipDoNotHideThatItIsSwamped) {
  run_until(Strain::overloaded, 5ms);
  for (int skip = 0; skip < 4; ++skip) {
    turn(200ms);
    run(32ms, 0ms);
  }
  EXPECT_EQ(worst, Strain::swamped);
}

TEST_F(Gauge, AnOverloadEndsAtOnceWhenItsCpusHaveRoomForBothPlanes) {
  share = 0.9;
  run(1s, 0ms);
  run_until(Strain::overloaded, 5ms);
  share = 0.2;
  EXPECT_LT(run_until(Strain::none, 0ms), 600ms);
}

TEST_F(Gauge, ABigSalvoOnABusyHostShedsNothing) {
  for (int salvo = 0; salvo < 10; ++salvo) {
    share = 0.55;
    run(2s, 0ms);
    share = 0.95;
    run(60ms, 5ms);
  }
  EXPECT_EQ(worst, Strain::none);
}

TEST_F(Gauge, TheWaitsOfAnOverloadAreForgottenOnceItIsOver) {
  share = 1;
  run(1s, 25ms);
  EXPECT_EQ(gauge.recurring_stall(), 0ms);
  EXPECT_FALSE(gauge.take_recovery());
  share = 0.2;
  run(600ms, 0ms);
  EXPECT_TRUE(gauge.take_recovery());
  EXPECT_EQ(gauge.recurring_stall(), 0ms);
  EXPECT_FALSE(gauge.take_recovery());
}

}  // namespace
}  // namespace fabric
