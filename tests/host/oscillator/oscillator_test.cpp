#include "host/oscillator/oscillator.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

constexpr TrueTime kStart{1'800'000'000s};
const ClockSpec kSpec{.offset = 3ms, .drift_ppm = 20, .wander_ppb_per_s = 10};

std::int64_t error(const Oscillator& oscillator, TrueTime time) {
  return epoch_ns(oscillator.read(time)) - epoch_ns(time);
}

TEST(Oscillator, StartsWithItsOffsetAndDrift) {
  const Oscillator oscillator(kSpec, kStart, 1);
  EXPECT_EQ(error(oscillator, kStart), 3'000'000);
  EXPECT_NEAR(error(oscillator, kStart + 1s), 3'020'000, 6);
}

TEST(Oscillator, WandersWithinItsLimit) {
  const Oscillator oscillator(kSpec, kStart, 2);
  std::int64_t most = 0;
  for (TrueTime time = kStart; time < kStart + 10h; time += 7s) {
    const auto bend =
        error(oscillator, time) - 2 * error(oscillator, time + 10s) + error(oscillator, time + 20s);
    most = std::max(most, std::abs(bend));
  }
  EXPECT_LE(most, 1002);  // 10 ppb/s over (10 s)², and rounding
  EXPECT_GT(most, 700);
}

TEST(Oscillator, WhenUndoesRead) {
  Oscillator oscillator(kSpec, kStart, 3);
  oscillator.step(kStart + 1h, 5s);
  oscillator.change_rate(kStart + 2h, -70);
  for (TrueTime time = kStart - 1s; time < kStart + 100h; time += 61'234'567'891ns) {
    const LocalTime reading = oscillator.read(time);
    EXPECT_LE(abs(oscillator.when(reading) - time), 2ns);
    EXPECT_GE(oscillator.read(oscillator.when(reading)), reading);
  }
}

TEST(Oscillator, FaultsLeaveThePastAlone) {
  const Oscillator healthy(kSpec, kStart, 4);
  Oscillator stepped(kSpec, kStart, 4);
  const TrueTime at = kStart + 100s;
  stepped.step(at, 100us);
  EXPECT_EQ(stepped.read(at - 1ns), healthy.read(at - 1ns));
  EXPECT_NEAR(error(stepped, at + 1s) - error(healthy, at + 1s), 100'000, 1);
  EXPECT_EQ(stepped.when(healthy.read(at) + 50us), at);
}

}  // namespace
}  // namespace fabric
