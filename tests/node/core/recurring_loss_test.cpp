#include "node/core/recurring_loss.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

constexpr PlantTime kFirstLoss{1'800'000'000s};

TEST(RecurringLoss, OneBurstIsSoonForgotten) {
  RecurringLoss losses;
  EXPECT_FALSE(losses.is_expected(kFirstLoss));
  losses.note(kFirstLoss);
  losses.note(kFirstLoss + 50ms);
  EXPECT_TRUE(losses.is_expected(kFirstLoss + 100ms));
  EXPECT_FALSE(losses.is_expected(kFirstLoss + 300ms));
}

TEST(RecurringLoss, RareLossesAreExpectedInBetweenUntilTheyEnd) {
  RecurringLoss losses;
  losses.note(kFirstLoss);
  for (Nanos since = 5s; since <= 60s; since += 5s) {
    losses.note(kFirstLoss + since);
    EXPECT_TRUE(losses.is_expected(kFirstLoss + since + 5s));
  }
  EXPECT_FALSE(losses.is_expected(kFirstLoss + 91s));
  losses.note(kFirstLoss + 100s);
  EXPECT_FALSE(losses.is_expected(kFirstLoss + 101s));
}

TEST(RecurringLoss, BeginsAfreshWhenTheTimeGoesBack) {
  RecurringLoss losses;
  losses.note(kFirstLoss);
  losses.note(kFirstLoss + 10s);
  EXPECT_FALSE(losses.is_expected(kFirstLoss - 1h));
  losses.note(kFirstLoss - 1h);
  losses.note(kFirstLoss - 1h + 1s);
  EXPECT_TRUE(losses.is_expected(kFirstLoss - 1h + 2s));
}

}  // namespace
}  // namespace fabric
