#include "mesh/link_meter.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

struct Fed {
  // One sample every 4 ms. Returns the highest figure meanwhile.
  Nanos feed(Nanos sample, Nanos length, Nanos tilt = 0ns) {
    Nanos highest = Nanos::min();
    for (const LocalTime end = now + length; now < end; now += 4ms) {
      figure.add(now, sample, 250ms, tilt);
      highest = std::max(highest, figure.value().value_or(Nanos::min()));
    }
    return highest;
  }

  SettledFigure figure;
  LocalTime now;
};

TEST(SettledFigure, ComesSoonAndIsRoundedUp) {
  Fed fed;
  fed.feed(30100us, 100ms);
  EXPECT_FALSE(fed.figure.value());
  fed.feed(30100us, 100ms);
  EXPECT_EQ(fed.figure.value(), 30250us);
}

TEST(SettledFigure, IsZeroForALinkThatIsAsStated) {
  Fed fed;
  EXPECT_EQ(fed.feed(200us, 2s), 0ns);
  EXPECT_EQ(fed.feed(-200us, 2s), 0ns);
}

TEST(SettledFigure, IgnoresABurstAndAStep) {
  Fed fed;
  fed.feed(5ms, 2s);
  EXPECT_EQ(fed.feed(80ms, 600ms), 5ms);
  EXPECT_EQ(fed.feed(5ms, 1s), 5ms);
  fed.feed(-10s, 240ms);
  EXPECT_EQ(fed.feed(5ms, 1s), 5ms);
  EXPECT_EQ(fed.figure.least(), 5ms);
}

TEST(SettledFigure, FollowsALastingChangeEitherWay) {
  Fed fed;
  fed.feed(5ms, 2s);
  fed.feed(40ms, 1100ms);
  EXPECT_EQ(fed.figure.value(), 40ms);
  EXPECT_EQ(fed.figure.least(), 5ms);
  fed.feed(0ms, 1100ms);
  EXPECT_EQ(fed.figure.value(), 0ms);
}

TEST(SettledFigure, TiltsWithAChangeInOneDirectionUntilItIsOver) {
  Fed fed;
  fed.feed(5ms, 2s, 7s);
  fed.feed(45ms, 2s, 7s - 40ms);
  EXPECT_EQ(fed.figure.tilt(), -40ms);
  fed.feed(55ms, 2s, 7s - 30ms);
  EXPECT_EQ(fed.figure.tilt(), -30ms);
  fed.feed(5ms, 2s, 9s);
  EXPECT_EQ(fed.figure.tilt(), 0ms);
}

TEST(SettledFigure, DoesNotTiltWithAnOscillatorsStep) {
  Fed fed;
  fed.feed(5ms, 2s, 7s);
  fed.feed(5ms, 2s, 6s);
  fed.feed(45ms, 2s, 6s);
  EXPECT_EQ(fed.figure.tilt(), 0ms);
  fed.feed(45ms, 2s, 5s);
  EXPECT_EQ(fed.figure.tilt(), 0ms);
}

}  // namespace
}  // namespace fabric
