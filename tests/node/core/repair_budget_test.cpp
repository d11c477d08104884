#include "node/core/repair_budget.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

TEST(RepairBudget, AFlowThatOverspendsWaitsAlone) {
  RepairBudget budget;
  using enum RepairBudget::Kind;
  budget.spend({1, loss}, 34'000);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(budget.allows({2, loss})) << round;
    budget.spend({2, loss}, 4);
    budget.earn(0, 5ms);
    EXPECT_FALSE(budget.allows({1, loss}));
  }
  budget.forgive(1);
  EXPECT_TRUE(budget.allows({1, loss}));
}

}  // namespace
}  // namespace fabric
