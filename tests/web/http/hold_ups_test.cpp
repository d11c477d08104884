#include "web/http/hold_ups.h"

#include <gtest/gtest.h>

namespace fabric::http {
namespace {

using namespace std::chrono_literals;

TEST(HoldUps, TheLongestCountsAndShortOnesDoNotAddUp) {
  const HoldUps::Clock::time_point start;
  HoldUps hold_ups(start);
  for (const auto at : {100ms, 600ms, 3600ms, 3590ms, 3900ms, 4200ms, 4310ms}) hold_ups.beat(start + at);
  EXPECT_EQ(hold_ups.longest_since(start), 3s);
  EXPECT_EQ(hold_ups.longest_since(start + 3600ms), 3s);
  EXPECT_EQ(hold_ups.longest_since(start + 3601ms), 300ms);
  EXPECT_EQ(hold_ups.longest_since(start + 4201ms), 0s);
}

}  // namespace
}  // namespace fabric::http
