#include "panels/arrivals.h"

#include <gtest/gtest.h>

namespace fabric::panels {
namespace {

constexpr Time kStart;

TEST(Arrivals, BytesDateFromTheLastLookThatDidNotSeeThem) {
  Arrivals arrivals(kStart);
  arrivals.look(kStart + 1s, 0);
  arrivals.look(kStart + 2s, 0);
  arrivals.look(kStart + 27s, 10);  // after a freeze
  arrivals.look(kStart + 28s, 15);
  EXPECT_EQ(arrivals.read(4), kStart + 2s);
  EXPECT_EQ(arrivals.read(6), kStart + 2s);
  EXPECT_EQ(arrivals.read(5), kStart + 27s);
  EXPECT_EQ(arrivals.read(1), kStart + 28s);
}

TEST(Arrivals, AClientThatIsAlwaysALittleAheadDoesNotSeemToAge) {
  Arrivals arrivals(kStart);
  for (int look = 1; look < 100; ++look) {
    arrivals.look(kStart + look * kBetweenLooks, 20);
    EXPECT_GE(arrivals.read(10), kStart + (look - 2) * kBetweenLooks);
  }
}

}  // namespace
}  // namespace fabric::panels
