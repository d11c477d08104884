#include "node/core/repair_budget.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

TEST(RepairBudget, AFlowThatOverspendsWaitsAlone) {
  RepairBudget budget;
  budget.spend(1, 34'000);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(budget.allows(2)) << round;
    budget.spend(2, 4);
    budget.earn(0, 5ms);
    EXPECT_FALSE(budget.allows(1));
  }
  budget.forgive(1);
  EXPECT_TRUE(budget.allows(1));
}

}  // namespace
}  // namespace fabric
