#include "mesh/strain_gauge.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

class Gauge : public testing::Test {
 protected:
  Gauge() { run(3s, 0ms); }

  void turn(Nanos late) {
    gauge.expect_turn(now + 4ms);
    now += 4ms + late;
    worst = std::max(worst, gauge.begin_turn(now));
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

TEST_F(Gauge, ABigSalvoEveryTwoSecondsIsNoOverload) {
  for (int salvo = 0; salvo < 20; ++salvo) {
    run(50ms, 5ms);
    run(2s, 0ms);
  }
  EXPECT_EQ(worst, Strain::none);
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

}  // namespace
}  // namespace fabric
