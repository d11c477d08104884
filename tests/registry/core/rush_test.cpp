#include "registry/planning/rush.h"

#include <gtest/gtest.h>

namespace fabric::registry {
namespace {

TEST(Rush, IsNearBeforeItIsOnAndEndsWithTheTraffic) {
  Rush rush;
  SteadyTime now = SteadyTime{} + 1h;
  const auto send_each_ms = [&](std::size_t routes) {
    for (int i = 0; i < 1000; ++i) {
      const bool was_near = rush.is_near(now);
      rush.note(now += 1ms, routes);
      ASSERT_TRUE(was_near || !rush.is_on(now));
    }
  };
  send_each_ms(2);  // a Larkspur's fivefold surge
  EXPECT_FALSE(rush.is_near(now));
  send_each_ms(10);
  EXPECT_TRUE(rush.is_on(now));
  EXPECT_FALSE(rush.is_near(now + 300ms));
  send_each_ms(20);
  EXPECT_TRUE(rush.is_flood(now + 900ms));  // it outlasts a stall
  EXPECT_FALSE(rush.is_deluge(now));
  EXPECT_FALSE(rush.is_near(now + 2100ms));
}

}  // namespace
}  // namespace fabric::registry
