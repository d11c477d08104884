#include "registry/state/paged.h"

#include <gtest/gtest.h>

namespace fabric::registry {
namespace {

TEST(Paged, AnEditCopiesOnlyWhatSomeoneElseCanRead) {
  Paged<std::shared_ptr<const int>> table;
  table.push_back(std::make_shared<int>(1));
  {
    const auto frozen = table.freeze();
    table.edit(0) = 2;
    EXPECT_EQ(*frozen[0], 1);
  }
  {
    const auto held = table[0];
    table.edit(0) = 3;
    EXPECT_EQ(*held, 2);
  }
  table.freeze();
  const int* before = table[0].get();
  EXPECT_EQ(&table.edit(0), before);
  EXPECT_EQ(*before, 3);
}

}  // namespace
}  // namespace fabric::registry
